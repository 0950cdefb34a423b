package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;

import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Draws operations on a few keys and locks, mostly with versions, tokens and leases that are valid
 * in {@code model}.
 */
record OperationGenerator(RandomGenerator random, ReferenceModel model) {
  Operation drawOperation() {
    return switch (random.nextInt(24)) {
      case 0 ->
          new Operation.Scan(
              toBytes(random.nextBoolean() ? "" : "k1"),
              random.nextBoolean() ? new byte[0] : drawKey(),
              random.nextInt(1, 12));
      case 1 -> new Operation.GrantLease(random.nextLong(1000, 2000), drawSecret());
      case 2 -> new Operation.RenewLease(drawLeaseId());
      case 3 ->
          new Operation.RenewLeases(
              LongStream.generate(this::drawLeaseId).limit(random.nextInt(1, 4)).toArray());
      case 4 -> new Operation.RevokeLease(drawLeaseId(), random.nextBoolean(), drawSecret());
      case 5 -> new Operation.ShowLease(drawLeaseId());
      case 6, 7 -> {
        ReferenceModel.ModelClaim claim =
            drawElement(model.claims, new ReferenceModel.ModelClaim("lock0", drawLeaseId(), 0, 1));
        long claimId = drawElement(List.of(0L, 1L, claim.id(), claim.id()), 0L);
        yield random.nextInt(3) == 0
            ? new Operation.CancelWait(
                toBytes(claim.name()), claim.leaseId(), false, claimId, drawSecret())
            : new Operation.AwaitGrant(
                toBytes(claim.name()), claim.leaseId(), random.nextLong(1500), claimId);
      }
      case 8 -> {
        byte[] name = drawLockName();
        yield new Operation.CheckToken(name, model.getToken(name));
      }
      case 9 ->
          random.nextBoolean()
              ? new Operation.ShowLock(drawLockName())
              : new Operation.ListLocks(toBytes("lock"), drawLockName(), random.nextInt(1, 4));
      case 10, 11, 12, 13 -> new Operation.Get(drawKey());
      case 14, 15, 16, 17 -> drawTransaction();
      default -> drawMutation(drawKey(), drawLockName(), random.nextInt(4) > 0);
    };
  }

  private Operation drawTransaction() {
    int firstKey = random.nextInt(12);
    int firstLock = random.nextInt(4);
    List<Condition> conditions = new ArrayList<>();

    while (conditions.size() < 3 && random.nextBoolean()) {
      byte[] key = drawKey();
      byte[] name = drawLockName();
      conditions.add(
          switch (random.nextInt(4)) {
            case 0 -> new Condition.Absent(key);
            case 1 -> new Condition.Present(key);
            case 2 -> new Condition.VersionEquals(key, model.getVersion(StateFixture.toText(key)));
            default -> new Condition.LockHeld(name, model.getToken(name));
          });
    }
    List<Mutation> mutations = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      mutations.add(
          drawMutation(
              toBytes("k" + (firstKey + i)), toBytes("lock" + (firstLock + i) % 4), false));
    }
    return new Operation.Transaction(conditions, mutations);
  }

  private Mutation drawMutation(byte[] key, byte[] lockName, boolean queue) {
    byte[] value =
        toBytes(Integer.toHexString(random.nextInt()).repeat(random.nextInt(8) == 0 ? 30 : 1));
    return switch (random.nextInt(9)) {
      case 0, 1 -> new Mutation.Put(key, value);
      case 2 -> new Mutation.Put(key, value, random.nextLong(1, 800), 0);
      case 3 -> new Mutation.Put(key, value, 0, drawLeaseId());
      case 4 -> new Mutation.Delete(key);
      case 5, 6 -> {
        long leaseId = random.nextBoolean() ? 0 : drawLeaseId();
        yield new Mutation.Acquire(
            lockName,
            leaseId,
            1000,
            "worker",
            queue,
            leaseId == 0 || random.nextInt(8) == 0 ? drawSecret() : ReleaseSecret.NONE);
      }
      default -> new Mutation.Release(lockName, model.getToken(lockName), drawSecret());
    };
  }

  private ReleaseSecret drawSecret() {
    return new ReleaseSecret(random.nextInt(3));
  }

  private byte[] drawKey() {
    return toBytes("k" + random.nextInt(14));
  }

  private byte[] drawLockName() {
    return toBytes("lock" + random.nextInt(4));
  }

  private long drawLeaseId() {
    return drawElement(model.listLeaseIds(), LeaseIds.createLeaseId(0, 1));
  }

  private <T> T drawElement(List<T> elements, T fallback) {
    return elements.isEmpty() ? fallback : elements.get(random.nextInt(elements.size()));
  }
}
