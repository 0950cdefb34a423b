package io.tenure.core.state.machine;

import com.sun.management.ThreadMXBean;
import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.Limits;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.Slots;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WriteOrder;
import io.tenure.simulation.MemoryStateStore;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the time and the allocation per call in the state of a primary and of a secondary, without
 * replication, sockets or write-back. The arguments are names of workloads. See
 * journal/lease-table.md.
 */
final class StateBenchmark {
  private static final int PARTITION_COUNT = 32;
  private static final int KEY_COUNT = 400_000;
  private static final int HELD_LOCK_COUNT = 12_000;
  private static final int CLIENT_COUNT = 120;
  private static final int BATCH_CALLS = 128;
  private static final int BATCHES_PER_ROUND = 2000;
  private static final int ROUND_COUNT = 9;
  private static final byte[] VALUE = new byte[512];
  private static final LockShare SHARE = LockShare.of(Limits.MAX_LOCK_CAPACITY, 1);
  private static final byte[] CROWDED_LOCK = createName("furnace", 0);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final class Call implements ClientCall {
    final Request request;
    Result result;

    Call(byte[] name, Operation operation) {
      long sequence = ++lastSequence;
      request =
          new Request(
              random.nextInt(CLIENT_COUNT),
              sequence,
              sequence,
              1,
              Slots.getPartition(name, PARTITION_COUNT),
              1,
              Long.MAX_VALUE,
              operation,
              WriteOrder.ORDERED,
              0,
              new CallOrigin(Long.MAX_VALUE, 0),
              ClockRange.NONE);
    }

    @Override
    public Request getRequest() {
      return request;
    }

    @Override
    public Caller getCaller() {
      return caller;
    }

    @Override
    public boolean isExpired() {
      return false;
    }

    @Override
    public void sendResult(Result sentResult) {
      result = sentResult;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SplittableRandom random = new SplittableRandom();
  private final List<FakePrimaryLog> logs = new ArrayList<>();
  private final ArrayDeque<Consumer<Result>> grantChecks = new ArrayDeque<>();
  private final List<LogRecord> appendedRecords = new ArrayList<>();
  private final List<Integer> appendedPartitions = new ArrayList<>();
  private final List<Result.LockGranted> heldLocks = new ArrayList<>();
  private final PartitionState[] primaries;
  private final PartitionState[] secondaries;
  private Caller caller;
  private long lastSequence;

  /** The primary's nanoseconds and bytes, the secondary's, and the number of calls. */
  private long[] totals = new long[5];

  private StateBenchmark() throws IOException {
    secondaries = openStates(simulation.addMachine("secondary").startProcess("node"));
    SimulatedProcess process = simulation.addMachine("primary").startProcess("node");
    primaries = openStates(process);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      int partition = index;
      FakePrimaryLog log = new FakePrimaryLog(process.getEventLoop(), primaries[partition], 0);
      log.partitionCount = PARTITION_COUNT;
      log.appendListener =
          record -> {
            appendedRecords.add(record);
            appendedPartitions.add(partition);
          };
      primaries[partition].startServing(log);
      logs.add(log);
    }
    for (int index = 0; index < KEY_COUNT; index++) {
      byte[] key = createName("key", index);
      runCalls(List.of(new Call(key, new Mutation.Put(key, VALUE))));
    }
    for (int index = 0; index < HELD_LOCK_COUNT; index++) {
      Call call = createAcquire(createName("machine", index));
      runCalls(List.of(call));
      heldLocks.add((Result.LockGranted) call.result);
    }
  }

  public static void main(String[] workloads) throws IOException {
    StateBenchmark benchmark = new StateBenchmark();
    for (String workload : workloads) {
      if (workload.equals("crowded")) {
        benchmark.fillCrowdedLock();
      }
      List<long[]> rounds = new ArrayList<>();
      for (int round = 0; round < ROUND_COUNT; round++) {
        benchmark.totals = new long[5];
        for (int batch = 0; batch < BATCHES_PER_ROUND; batch++) {
          benchmark.runBatch(workload);
        }
        rounds.add(benchmark.totals);
      }
      rounds.sort(Comparator.comparingLong(totals -> totals[0]));
      long[] median = rounds.get(ROUND_COUNT / 2);
      System.out.printf(
          "%s: primary %d ns, %d B; secondary %d ns, %d B%n",
          workload,
          median[0] / median[4],
          median[1] / median[4],
          median[2] / median[4],
          median[3] / median[4]);
    }
  }

  private PartitionState[] openStates(SimulatedProcess process) throws IOException {
    NodeSettings settings = new NodeSettings();
    settings.rowCacheBytes = 1L << 30;
    NodeContext context =
        new NodeContext(
            new UUID(1, 2),
            settings,
            process.getEventLoop(),
            process.getNetwork(),
            process,
            new Counters());
    caller = context.admission().memory().createCaller("", 1);
    StateMachines machines = StateMachines.open(context, new MemoryStateStore());
    machines.setGrantChecker((_, _, callback) -> grantChecks.add(callback));
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(machines::getPartitionState)
        .toArray(PartitionState[]::new);
  }

  private void fillCrowdedLock() {
    for (int count = BATCH_CALLS; count < Limits.MAX_LOCK_CAPACITY; count++) {
      runCalls(List.of(createAcquire(CROWDED_LOCK, SHARE)));
    }
  }

  private void runBatch(String workload) {
    List<Call> calls = Stream.generate(() -> createCall(workload)).limit(BATCH_CALLS).toList();
    runCalls(calls);
    if (calls.getFirst().request.operation() instanceof Mutation.Acquire) {
      runCalls(calls.stream().map(this::createRelease).toList());
    }
    simulation.runFor(Duration.ofMillis(1));
  }

  private Call createCall(String workload) {
    // This density falls like Zipf's with an exponent of 1.
    byte[] key = createName("key", (long) Math.pow(KEY_COUNT, random.nextDouble()) - 1);
    int lockIndex = random.nextInt(HELD_LOCK_COUNT);
    byte[] lockName = createName("machine", lockIndex);
    Result.LockGranted grant = heldLocks.get(lockIndex);
    return switch (workload) {
      case "get" -> new Call(key, new Operation.Get(key));
      case "put" -> new Call(key, new Mutation.Put(key, VALUE));
      case "lock" -> createAcquire(createName("job", lastSequence));
      case "shared" -> createAcquire(createName("job", lastSequence), SHARE);
      case "crowded" -> createAcquire(CROWDED_LOCK, SHARE);
      case "renew" -> new Call(lockName, new Operation.RenewLease(grant.leaseId()));
      case "fenced" ->
          new Call(
              key,
              new Operation.Transaction(
                  List.of(new Condition.LockHeld(lockName, grant.token())),
                  List.of(new Mutation.Put(key, VALUE))));
      default ->
          throw new IllegalArgumentException(
              "workload is %s; expected get, put, lock, shared, crowded, renew or fenced"
                  .formatted(workload));
    };
  }

  private Call createAcquire(byte[] name) {
    return createAcquire(name, LockShare.EXCLUSIVE);
  }

  private Call createAcquire(byte[] name, LockShare share) {
    return new Call(
        name,
        new Mutation.Acquire(name, 0, 3_600_000, "worker", false, new ReleaseSecret(1), share));
  }

  private Call createRelease(Call acquisition) {
    Mutation.Acquire acquire = (Mutation.Acquire) acquisition.request.operation();
    long token = ((Result.LockGranted) acquisition.result).token();
    return new Call(acquire.name(), new Mutation.Release(acquire.name(), token, acquire.secret()));
  }

  private void runCalls(List<Call> calls) {
    Result current = heldLocks.isEmpty() ? null : heldLocks.getFirst();
    measureWork(
        0,
        () -> {
          calls.forEach(call -> primaries[call.request.partition()].handleCall(call));
          while (!grantChecks.isEmpty()) {
            grantChecks.remove().accept(current);
          }
          appendedPartitions.forEach(partition -> logs.get(partition).commitRecord());
        });
    measureWork(
        2,
        () -> {
          for (int i = 0; i < appendedRecords.size(); i++) {
            secondaries[appendedPartitions.get(i)].applyRecord(appendedRecords.get(i));
          }
        });
    totals[4] += calls.size();
    appendedRecords.clear();
    appendedPartitions.clear();
    for (Call call : calls) {
      if (call.result == null
          || call.result instanceof Result.Failure
          || call.result instanceof Result.Conflict
          || call.result instanceof Result.NotFound) {
        throw new IllegalStateException(call.request + " got " + call.result);
      }
    }
  }

  private void measureWork(int totalIndex, Runnable work) {
    totals[totalIndex + 1] -= THREADS.getCurrentThreadAllocatedBytes();
    totals[totalIndex] -= System.nanoTime();
    work.run();
    totals[totalIndex] += System.nanoTime();
    totals[totalIndex + 1] += THREADS.getCurrentThreadAllocatedBytes();
  }

  private static byte[] createName(String kind, long number) {
    return ("factory/line-7/station/" + kind + "/" + number).getBytes(StandardCharsets.UTF_8);
  }
}
