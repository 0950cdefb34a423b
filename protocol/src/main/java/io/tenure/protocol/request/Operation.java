package io.tenure.protocol.request;

import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a request asks of one partition. A {@link Mutation} by itself is the small form of a
 * transaction without conditions. Keys and lock names are separate namespaces.
 *
 * <p>Any operation may get a {@link Result.Failure} or a {@link Result.Redirect}. Only the
 * principal that created a lease may use, renew or end it, or release its locks; others get {@code
 * NOT_AUTHORIZED}.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Operation
    permits Mutation,
        TransactionStep,
        Operation.Get,
        Operation.Scan,
        Operation.Transaction,
        Operation.ClaimNext,
        Operation.GrantLease,
        Operation.Renewal,
        Operation.RevokeLease,
        Operation.ShowLease,
        Operation.AwaitGrant,
        Operation.CancelWait,
        Operation.CheckToken,
        Operation.ShowLock,
        Operation.ListLocks,
        Operation.ShowTraffic {
  void encode(ByteWriter writer);

  /** Returns whether this operation can produce a record, so that R10 applies to its attempts. */
  default boolean isWrite() {
    return !(this instanceof Get
        || this instanceof Scan
        || this instanceof ShowLease
        || this instanceof AwaitGrant
        || this instanceof CheckToken
        || this instanceof ShowLock
        || this instanceof ListLocks
        || this instanceof ShowTraffic);
  }

  /** Tests each mutation of a transaction, and any other operation as a whole. */
  default boolean hasPart(Predicate<Operation> predicate) {
    if (!(this instanceof Transaction transaction)) {
      return predicate.test(this);
    }
    for (int i = 0; i < transaction.mutations().size(); i++) {
      if (predicate.test(transaction.mutations().get(i))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Names what this operation, apart from its mutations, uses of feature level 3, such as "a shared
   * lock". Returns null if it uses nothing.
   */
  default @Nullable String findLevel3Feature() {
    return null;
  }

  /** Returns whether this operation keeps or ends a hold. */
  default boolean isUrgent() {
    return this instanceof Renewal
        || this instanceof RevokeLease
        || this instanceof CancelWait
        || this instanceof Mutation.Release;
  }

  /** Returns whether the node is expected to delay its response. */
  default boolean isLongPoll() {
    return this instanceof AwaitGrant
        || (this instanceof ClaimNext claim && claim.waitMillis() > 0);
  }

  static Operation decode(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case Get.TYPE -> new Get(reader.readBytes());
      case Scan.TYPE, Scan.RANGE_TYPE -> Scan.decodeFields(reader);
      case Transaction.TYPE, Transaction.READING_TYPE, Transaction.CROSS_PARTITION_TYPE ->
          Transaction.decodeFields(type, reader);
      case TransactionStep.Prepare.TYPE,
          TransactionStep.Read.TYPE,
          TransactionStep.Commit.TYPE,
          TransactionStep.Abort.TYPE,
          TransactionStep.Query.TYPE ->
          TransactionStep.decodeFields(type, reader);
      case ClaimNext.TYPE, ClaimNext.DEAD_LETTER_TYPE ->
          new ClaimNext(
              reader.readBytes(),
              reader.readVarLong(),
              reader.readString(),
              reader.readVarLong(),
              ReleaseSecret.decode(reader),
              type == ClaimNext.TYPE
                  ? null
                  : new ClaimNext.DeadLetter(reader.readVarInt(), reader.readBytes()));
      case GrantLease.TYPE -> new GrantLease(reader.readVarLong(), ReleaseSecret.decode(reader));
      case RenewLease.TYPE -> new RenewLease(reader.readVarLong());
      case RenewLeases.TYPE -> RenewLeases.decodeFields(reader);
      case RevokeLease.TYPE ->
          new RevokeLease(reader.readVarLong(), reader.readBoolean(), ReleaseSecret.decode(reader));
      case ShowLease.TYPE -> new ShowLease(reader.readVarLong());
      case AwaitGrant.TYPE ->
          new AwaitGrant(
              reader.readBytes(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.getRemaining() > 0 && reader.readBoolean());
      case CancelWait.TYPE ->
          new CancelWait(
              reader.readBytes(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readVarLong(),
              ReleaseSecret.decode(reader));
      case CheckToken.TYPE -> new CheckToken(reader.readBytes(), reader.readVarLong());
      case ShowLock.TYPE -> new ShowLock(reader.readBytes(), decodeSharedFlag(reader));
      case ListLocks.TYPE ->
          new ListLocks(
              reader.readBytes(),
              reader.readBytes(),
              reader.readVarInt(),
              decodeSharedFlag(reader));
      case ShowTraffic.TYPE -> new ShowTraffic();
      default -> Mutation.decodeFields(type, reader);
    };
  }

  private static boolean decodeSharedFlag(ByteReader reader) {
    return Extensions.decode(reader).getVarLong(ShowLock.INCLUDES_SHARED_TAG) != 0;
  }

  /** Reads a key from committed state. Gets {@link Result.Found} or {@link Result.NotFound}. */
  record Get(byte[] key) implements Operation {
    static final int TYPE = 4;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
    }
  }

  /**
   * Reads up to {@code limit} of one partition's keys with {@code prefix}, in unsigned byte order.
   * Gets {@link Result.KeyPage}.
   *
   * @param startAfter the last key of the previous page, or empty
   * @param endBefore the key at which the scan stops, in its direction, or empty
   * @param otherPartitions further partitions for the same node to scan, each with its {@code
   *     startAfter}. The result can then be {@link Result.KeyPages}
   * @param skipsDueKeys whether the page may omit a key whose TTL has ended for good, but whose
   *     expiry follows the page's index in the log. Otherwise the scan waits for that expiry
   * @param maxValueBytes unless it is 0, each page ends before its values would exceed this, and
   *     names the next key. That can be its first
   * @param acceptsResumeKey whether a page may be empty and name a {@link
   *     Result.KeyPage#resumeKey}. Otherwise one call passes over all due keys before the next row
   * @param includesJobRows whether the page has the keys of {@link io.tenure.protocol.JobRow}
   */
  record Scan(
      byte[] prefix,
      byte[] startAfter,
      int limit,
      byte[] endBefore,
      boolean reverse,
      List<PartitionStart> otherPartitions,
      boolean skipsDueKeys,
      int maxValueBytes,
      boolean acceptsResumeKey,
      boolean includesJobRows)
      implements Operation {
    static final int TYPE = 5;
    private static final int JOB_ROWS_TAG = 50;

    /** For the fields that an earlier release must refuse rather than skip. */
    static final int RANGE_TYPE = 18;

    /** Where the page of one partition starts. */
    public record PartitionStart(int partition, byte[] startAfter) {}

    public Scan(byte[] prefix, byte[] startAfter, int limit) {
      this(prefix, startAfter, limit, new byte[0], false, List.of());
    }

    public Scan(
        byte[] prefix,
        byte[] startAfter,
        int limit,
        byte[] endBefore,
        boolean reverse,
        List<PartitionStart> otherPartitions) {
      this(
          prefix,
          startAfter,
          limit,
          endBefore,
          reverse,
          otherPartitions,
          /* skipsDueKeys= */ false);
    }

    public Scan(
        byte[] prefix,
        byte[] startAfter,
        int limit,
        byte[] endBefore,
        boolean reverse,
        List<PartitionStart> otherPartitions,
        boolean skipsDueKeys) {
      this(
          prefix,
          startAfter,
          limit,
          endBefore,
          reverse,
          otherPartitions,
          skipsDueKeys,
          0,
          false,
          false);
    }

    public Scan withResumeKeyAccepted() {
      return toSnapshotPage(includesJobRows);
    }

    /** Returns this scan as a feed's snapshot sends it, which accepts a resume key. */
    public Scan toSnapshotPage(boolean withJobRows) {
      return new Scan(
          prefix,
          startAfter,
          limit,
          endBefore,
          reverse,
          otherPartitions,
          skipsDueKeys,
          maxValueBytes,
          /* acceptsResumeKey= */ true,
          withJobRows);
    }

    public Scan withLimits(int newLimit, int newMaxValueBytes) {
      return new Scan(
          prefix,
          startAfter,
          newLimit,
          endBefore,
          reverse,
          otherPartitions,
          skipsDueKeys,
          newMaxValueBytes,
          acceptsResumeKey,
          includesJobRows);
    }

    public Scan withStarts(byte[] newStartAfter, List<PartitionStart> newOtherPartitions) {
      return new Scan(
          prefix,
          newStartAfter,
          limit,
          endBefore,
          reverse,
          newOtherPartitions,
          skipsDueKeys,
          maxValueBytes,
          acceptsResumeKey,
          includesJobRows);
    }

    @Override
    public void encode(ByteWriter writer) {
      boolean hasRange = reverse || endBefore.length > 0;
      writer.writeByte(hasRange ? RANGE_TYPE : TYPE);
      writer.writeBytes(prefix);
      writer.writeBytes(startAfter);
      writer.writeVarInt(limit);
      boolean encodesValueLimit = maxValueBytes > 0 || acceptsResumeKey;
      if (hasRange || !otherPartitions.isEmpty() || skipsDueKeys || encodesValueLimit) {
        writer.writeBytes(endBefore);
        writer.writeBoolean(reverse);
        writer.writeList(
            otherPartitions,
            (start, target) -> {
              target.writeVarInt(start.partition());
              target.writeBytes(start.startAfter());
            });
      }
      if (skipsDueKeys || encodesValueLimit) {
        writer.writeBoolean(skipsDueKeys);
      }
      if (encodesValueLimit) {
        writer.writeVarInt(maxValueBytes);
      }
      if (acceptsResumeKey) {
        writer.writeBoolean(true);
        Extensions.writeVarLong(writer, JOB_ROWS_TAG, includesJobRows ? 1 : 0);
      }
    }

    private static Scan decodeFields(ByteReader reader) {
      Scan scan = new Scan(reader.readBytes(), reader.readBytes(), reader.readVarInt());
      return reader.getRemaining() == 0
          ? scan
          : new Scan(
              scan.prefix,
              scan.startAfter,
              scan.limit,
              reader.readBytes(),
              reader.readBoolean(),
              reader.readList(
                  Limits.MAX_PARTITIONS,
                  source -> new PartitionStart(source.readVarInt(), source.readBytes())),
              reader.getRemaining() > 0 && reader.readBoolean(),
              reader.getRemaining() > 0 ? reader.readVarInt() : 0,
              reader.getRemaining() > 0 && reader.readBoolean(),
              Extensions.decode(reader).getVarLong(JOB_ROWS_TAG) != 0);
    }
  }

  /**
   * Makes all {@code mutations} in one record if all {@code conditions} hold and every mutation is
   * possible. Gets {@link Result.Written} or {@link Result.Conflict}.
   *
   * <p>A key or lock is mutated at most once. Releases take effect last. Acquisitions cannot queue,
   * and those without a lease share one new lease.
   *
   * @param readKeys the keys whose rows the result has, as they were before the mutations. With
   *     them and without mutations the transaction is a read, which has no request id
   * @param crossPartition whether the keys are in several partitions. The request then goes to the
   *     highest of them (T1), R22 does not apply, and the result's index is that of the decision,
   *     which is no version of the other partitions' keys
   */
  record Transaction(
      List<Condition> conditions,
      List<Mutation> mutations,
      List<byte[]> readKeys,
      boolean crossPartition)
      implements Operation {
    static final int TYPE = 6;
    static final int READING_TYPE = 25;
    static final int CROSS_PARTITION_TYPE = 32;

    public Transaction(
        List<Condition> conditions, List<Mutation> mutations, List<byte[]> readKeys) {
      this(conditions, mutations, readKeys, /* crossPartition= */ false);
    }

    public Transaction(List<Condition> conditions, List<Mutation> mutations) {
      this(conditions, mutations, List.of());
    }

    public Transaction withMutations(List<Mutation> newMutations) {
      return new Transaction(conditions, newMutations, readKeys, crossPartition);
    }

    /** Returns this transaction, marked as {@link #crossPartition} if its keys require that. */
    public Transaction allowCrossPartition(int partitionCount) {
      List<byte[]> keys = listKeys();
      int firstPartition = keys.isEmpty() ? 0 : Slots.getPartition(keys.get(0), partitionCount);
      for (int i = 1; i < keys.size(); i++) {
        if (Slots.getPartition(keys.get(i), partitionCount) != firstPartition) {
          return new Transaction(conditions, mutations, readKeys, /* crossPartition= */ true);
        }
      }
      return this;
    }

    /**
     * Returns the keys that are read, tested or changed, with repetitions and without lock names.
     */
    public List<byte[]> listKeys() {
      List<byte[]> keys = new ArrayList<>(readKeys);
      for (Condition condition : conditions) {
        if (!(condition instanceof Condition.LockHeld)) {
          keys.add(condition.key());
        }
      }
      for (Mutation mutation : mutations) {
        byte[] key = mutation.findKey();
        if (key != null) {
          keys.add(key);
        }
      }
      return keys;
    }

    static Transaction decodeFields(int type, ByteReader reader) {
      return new Transaction(
          reader.readStructures(Limits.MAX_TRANSACTION_OPERATIONS, Condition::decode),
          reader.readStructures(
              Limits.MAX_TRANSACTION_OPERATIONS,
              element -> Mutation.decodeFields(element.readByte(), element)),
          type == TYPE
              ? List.of()
              : reader.readList(Limits.MAX_TRANSACTION_OPERATIONS, ByteReader::readBytes),
          type == CROSS_PARTITION_TYPE);
    }

    @Override
    public boolean isWrite() {
      return !mutations.isEmpty() || readKeys.isEmpty();
    }

    @Override
    public @Nullable String findLevel3Feature() {
      if (crossPartition) {
        return "a transaction across partitions";
      }
      return readsValues() ? "a get or value condition in a transaction" : null;
    }

    /** Returns whether the transaction returns or compares a value. */
    public boolean readsValues() {
      for (int i = 0; i < conditions.size(); i++) {
        if (conditions.get(i) instanceof Condition.ValueEquals) {
          return true;
        }
      }
      return !readKeys.isEmpty();
    }

    @Override
    public void encode(ByteWriter writer) {
      int type = crossPartition ? CROSS_PARTITION_TYPE : readKeys.isEmpty() ? TYPE : READING_TYPE;
      writer.writeByte(type);
      writer.writeStructures(conditions, Condition::encode);
      writer.writeStructures(mutations, Mutation::encode);
      if (type != TYPE) {
        writer.writeList(readKeys, (key, target) -> target.writeBytes(key));
      }
    }
  }

  /**
   * Acquires, under a new lease, the lock with the name of the first key with {@code prefix} whose
   * lock is free. Gets {@link Result.Claimed}, or a {@link Result.Written} with index 0 if there is
   * none within {@code waitMillis}. A retry gets {@code STALE_TOKEN} if the grant or the key has
   * ended. R22 does not apply, so that a wait delays no other write.
   *
   * <p>With an idempotency key, an empty result is recorded only if {@code waitMillis} is 0, so
   * that all polls of a longer wait can share the key.
   */
  record ClaimNext(
      byte[] prefix,
      long periodMillis,
      String holder,
      long waitMillis,
      ReleaseSecret secret,
      @Nullable DeadLetter deadLetter)
      implements Operation {
    static final int TYPE = 16;
    static final int DEAD_LETTER_TYPE = 26;
    private static final long MAX_POLL_MILLIS = 1_000;

    /**
     * A job with {@code maxAttempts} claims is not claimed. A record of its own moves it to {@code
     * prefix}, whatever the claim's result is.
     */
    public record DeadLetter(int maxAttempts, byte[] prefix) {}

    public ClaimNext(
        byte[] prefix, long periodMillis, String holder, long waitMillis, ReleaseSecret secret) {
      this(prefix, periodMillis, holder, waitMillis, secret, null);
    }

    @Override
    public @Nullable String findLevel3Feature() {
      return deadLetter == null ? null : "a dead-letter prefix";
    }

    /**
     * Returns the next poll of a wait. The holder counts its lease from the poll's start (R13), so
     * a poll ends before the first renewal would be due.
     */
    public ClaimNext createPoll(long remainingWaitMillis) {
      long pollMillis = Math.min(remainingWaitMillis, Math.min(MAX_POLL_MILLIS, periodMillis / 5));
      return new ClaimNext(
          prefix, periodMillis, holder, Math.max(0, pollMillis), secret, deadLetter);
    }

    /** Returns the operation that ends this poll early, so that it uses no attempt of a job. */
    public CancelWait createCancellation(int partition) {
      return new CancelWait(
          prefix,
          LeaseIds.createUnusedId(partition),
          /* keepGrant= */ true,
          /* claimId= */ 0,
          secret);
    }

    public Mutation.Acquire createAcquire(byte[] key) {
      return new Mutation.Acquire(
          key, LeaseIds.NONE, periodMillis, holder, /* queue= */ false, secret);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(deadLetter == null ? TYPE : DEAD_LETTER_TYPE);
      writer.writeBytes(prefix);
      writer.writeVarLong(periodMillis);
      writer.writeString(holder);
      writer.writeVarLong(waitMillis);
      secret.encode(writer);
      if (deadLetter != null) {
        writer.writeVarInt(deadLetter.maxAttempts());
        writer.writeBytes(deadLetter.prefix());
      }
    }
  }

  /** Creates a lease in the request's partition. Gets {@link Result.LeaseGranted}. */
  record GrantLease(long periodMillis, ReleaseSecret secret) implements Operation {
    static final int TYPE = 7;

    public GrantLease(long periodMillis) {
      this(periodMillis, ReleaseSecret.NONE);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(periodMillis);
      secret.encode(writer);
    }
  }

  /** An operation that only moves deadlines of leases. R22 does not apply to it. */
  sealed interface Renewal extends Operation {}

  /**
   * Moves a lease's deadline to one period from now. Gets {@link Result.LeaseGranted}, or {@code
   * LEASE_NOT_FOUND} if it has ended or is revoked.
   */
  record RenewLease(long leaseId) implements Renewal {
    static final int TYPE = 8;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(leaseId);
    }
  }

  /**
   * Renews, in one record, each of {@code leaseIds} that {@link RenewLease} would renew. Gets
   * {@link Result.LeasesRenewed}.
   */
  record RenewLeases(long[] leaseIds) implements Renewal {
    public static final int MAX_LEASE_COUNT = 512;
    static final int TYPE = 40;

    @Override
    public String findLevel3Feature() {
      return "a batch of renewals";
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLongs(leaseIds);
    }

    private static RenewLeases decodeFields(ByteReader reader) {
      return new RenewLeases(reader.readVarLongs(MAX_LEASE_COUNT));
    }
  }

  /**
   * Revokes a lease. Gets {@link Result.Written} or {@code LEASE_NOT_FOUND}.
   *
   * @param byHolder true ends the lease with its keys and locks now, so the holder must have
   *     stopped using them; false only blocks renewals and new attachments, and is also open to an
   *     admin
   * @param secret unless the lease has this secret or none, {@code byHolder} counts as false (R20)
   */
  record RevokeLease(long leaseId, boolean byHolder, ReleaseSecret secret) implements Operation {
    static final int TYPE = 9;

    public RevokeLease(long leaseId, boolean byHolder) {
      this(leaseId, byHolder, ReleaseSecret.NONE);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(leaseId);
      writer.writeBoolean(byHolder);
      secret.encode(writer);
    }
  }

  /** Gets {@link Result.LeaseStatus} or {@code LEASE_NOT_FOUND}. */
  record ShowLease(long leaseId) implements Operation {
    static final int TYPE = 10;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(leaseId);
    }
  }

  /**
   * Waits for a queued lease to get the lock, without renewing it. Gets {@link Result.LockGranted};
   * {@link Result.Queued} after {@code waitMillis}, at the attempt's deadline or when another poll
   * replaces this one; or {@code LEASE_NOT_FOUND} once the claim has ended.
   *
   * @param claimId from {@link Result.Queued}, or 0 for whichever claim the lease has on the lock
   * @param pollsAgain whether the sender polls again as soon as it gets {@link Result.Queued},
   *     which the primary may then send before a grant, to learn that it still runs
   */
  record AwaitGrant(byte[] name, long leaseId, long waitMillis, long claimId, boolean pollsAgain)
      implements Operation {
    static final int TYPE = 11;

    public AwaitGrant(byte[] name, long leaseId, long waitMillis, long claimId) {
      this(name, leaseId, waitMillis, claimId, /* pollsAgain= */ false);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(name);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(waitMillis);
      writer.writeVarLong(claimId);
      if (pollsAgain) {
        writer.writeBoolean(true);
      }
    }
  }

  /**
   * Removes a lease from a lock's queue, or acts like {@link Mutation.Release} if the lease holds
   * it. Gets {@link Result.Written}, also if neither applies.
   *
   * @param leaseId or {@link io.tenure.protocol.LeaseIds#createUnusedId}, if no reply has told it.
   *     That names the grant with {@code secret} among the locks that start with {@code name}, or
   *     else the waiter of {@code name} with it. With {@code keepGrant}, it instead ends the polls
   *     of {@link ClaimNext} with that prefix and secret
   * @param keepGrant whether a lease that holds the lock keeps it, and gets {@link
   *     Result.LockGranted}
   * @param claimId as in {@link AwaitGrant}; that of a grant without a wait is its token
   */
  record CancelWait(
      byte[] name, long leaseId, boolean keepGrant, long claimId, ReleaseSecret secret)
      implements Operation {
    static final int TYPE = 12;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(name);
      writer.writeVarLong(leaseId);
      writer.writeBoolean(keepGrant);
      writer.writeVarLong(claimId);
      secret.encode(writer);
    }
  }

  /**
   * Gets {@link Result.LockGranted}, without a time left, if {@code token} is the lock's current
   * grant, otherwise a {@link Result.Conflict} with {@code STALE_TOKEN}.
   */
  record CheckToken(byte[] name, long token) implements Operation {
    static final int TYPE = 13;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(name);
      writer.writeVarLong(token);
    }
  }

  /**
   * Gets a {@link Result.LockPage} with the lock, or an empty one if the lock is free.
   *
   * @param includesShared false from a client of release 0.2.0. Its feed skips the changes of
   *     shared grants, so its snapshots must omit them too
   */
  record ShowLock(byte[] name, boolean includesShared) implements Operation {
    static final int TYPE = 14;
    static final int INCLUDES_SHARED_TAG = 40;

    public ShowLock(byte[] name) {
      this(name, /* includesShared= */ true);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(name);
      Extensions.writeVarLong(writer, INCLUDES_SHARED_TAG, includesShared ? 1 : 0);
    }
  }

  /**
   * Gets the {@link Result.Traffic} of the node that receives it, whatever the partition. It needs
   * admin permission, and passes no queue, so that an overloaded node answers.
   */
  record ShowTraffic() implements Operation {
    static final int TYPE = 19;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
    }
  }

  /**
   * Like {@link Scan}, for held locks. Gets {@link Result.LockPage}.
   *
   * @param includesShared as in {@link ShowLock}
   */
  record ListLocks(byte[] prefix, byte[] startAfter, int limit, boolean includesShared)
      implements Operation {
    static final int TYPE = 15;

    public ListLocks(byte[] prefix, byte[] startAfter, int limit) {
      this(prefix, startAfter, limit, /* includesShared= */ true);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(prefix);
      writer.writeBytes(startAfter);
      writer.writeVarInt(limit);
      Extensions.writeVarLong(writer, ShowLock.INCLUDES_SHARED_TAG, includesShared ? 1 : 0);
    }
  }
}
