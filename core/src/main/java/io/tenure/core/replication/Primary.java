package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.state.PrimaryLog;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's role during one primary epoch.
 *
 * <p>It waits until earlier read leases have ended, appends its epoch-start record, and serves once
 * that commits (R4). It stops serving while a handover is pending, and for good when a higher
 * primary epoch appears.
 */
final class Primary implements PrimaryLog {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_COMMIT_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

  /** Timers are rescheduled once the time has jumped by this much in total. */
  private static final long MIN_REPORTED_JUMP_MICROS = TimeUnit.MILLISECONDS.toMicros(10);

  private final ReplicationContext context;
  private final Replica replica;
  private final ReplicaLog log;
  private final Membership membership;
  private final MembershipPolicy policy;
  private final ReplyQueue replies;
  private final Scrub scrub;
  private final LagTimer commitTimer = new LagTimer();
  private final List<LongConsumer> commitIndexCallbacks = new ArrayList<>();
  private final List<Runnable> timeJumpListeners = new ArrayList<>();
  private long unreportedJumpMicros;
  private long epochStartIndex = Long.MAX_VALUE;
  private long uncommittedBytes;
  private long uncommittedCount;
  private boolean serving;
  private boolean stalled;
  private boolean closed;
  private boolean active;
  private boolean sendDeferred;

  Primary(
      ReplicationContext context,
      Peers peers,
      Replica replica,
      ReplicaLog log,
      PartitionConfig config) {
    this.context = context;
    this.replica = replica;
    this.log = log;

    this.membership =
        new Membership(
            context, peers, config, link -> new FollowerStream(context, this, log, link));
    this.policy = new MembershipPolicy(context, this, log, membership);
    this.replies = new ReplyQueue(context, peers, log, membership);
    this.scrub = new Scrub(context, membership, replica::markDivergent);
  }

  /** Contacts the followers, and starts the epoch once {@code leaseEndNanos} has passed. */
  void start(long leaseEndNanos) {
    long startNanos = context.loop.getNanos();
    membership.updateConfig(membership.getConfig());
    if (leaseEndNanos > startNanos) {
      context.loop.schedule(leaseEndNanos - startNanos, this::startEpoch);
    } else {
      startEpoch();
    }
    policy.reviewMembership();
  }

  void close() {
    closed = true;
    releaseRecords(uncommittedCount, uncommittedBytes);
    for (FollowerStream stream : membership.getStreams()) {
      stream.close();
    }
    stopServing();
  }

  Membership getMembership() {
    return membership;
  }

  Scrub getScrub() {
    return scrub;
  }

  /**
   * Returns the index of the epoch-start record, or {@code Long.MAX_VALUE} during the wait of R4.
   */
  long getEpochStartIndex() {
    return epochStartIndex;
  }

  /** Returns whether the epoch-start record has committed. */
  boolean isEpochStarted() {
    return log.getCommitIndex() >= epochStartIndex;
  }

  boolean isServing() {
    return serving;
  }

  /** Returns whether a commit or a read has been waiting for longer than an eviction takes. */
  boolean isStalled() {
    return stalled;
  }

  boolean shouldHandOver() {
    return context.health.shouldHandOver() || replica.isDivergent();
  }

  @Override
  public int getPartitionCount() {
    return context.map.getPartitionCount();
  }

  @Override
  public long getBaseIndex() {
    return membership.getConfig().window().baseIndex();
  }

  @Override
  public long getTimeMicros() {
    return log.getClock().getTimeMicros(context.loop.getNanos());
  }

  @Override
  public void addTimeJumpListener(Runnable listener) {
    timeJumpListeners.add(listener);
  }

  /** Adopts a member's partition time if it is later (R11). */
  void raiseTime(long timeMicros) {
    unreportedJumpMicros += log.getClock().raiseTime(timeMicros, context.loop.getNanos());
    if (unreportedJumpMicros >= MIN_REPORTED_JUMP_MICROS) {
      unreportedJumpMicros = 0;
      timeJumpListeners.forEach(Runnable::run);
    }
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public ByteWriter beginRecord(long timeMicros) {
    return writeHeader(LogRecord.Kind.EFFECTS, timeMicros);
  }

  @Override
  public LogRecord appendRecord() {
    return appendRecord(new LogRecord(context.recordWriter.toByteArray()));
  }

  private LogRecord appendRecord(LogRecord record) {
    log.appendRecord(record);
    uncommittedCount++;
    context.backlog.addRecord();
    uncommittedBytes += record.getSize();
    context.uncommittedBytes += record.getSize();
    if (membership.getRequiredStreams().length < membership.getStreams().length) {
      context.rebuildLimiter.creditBytes(record.getSize());
    }
    if (!sendDeferred) {
      sendDeferred = true;
      context.unsentPrimaries.add(this);
    }
    markActive();
    return record;
  }

  @Override
  public @Nullable ErrorCode checkAdmission() {
    if (context.uncommittedBytes > context.settings.maxUncommittedBytes
        || context.logs.getStates().isBacklogged()
        || (context.backlog.isFull() && isCommitDelayed())) {
      context.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
      return ErrorCode.OVERLOADED;
    }
    return context.logs.getStore().isNearlyFull() ? ErrorCode.DISK_FULL : null;
  }

  /** Spares the healthy partitions of a node whose backlog belongs to a blocked one. */
  private boolean isCommitDelayed() {
    return log.getCommitIndex() < log.getLastIndex()
        && getTimeMicros() - log.getRecord(log.getCommitIndex() + 1).getTimeMicros()
            > MAX_COMMIT_DELAY_MICROS;
  }

  @Override
  public boolean canReply(long observedIndex, ClockRange clockRange) {
    return replies.canReply(observedIndex, clockRange);
  }

  @Override
  public void awaitReply(long observedIndex, ClockRange clockRange, Runnable reply) {
    replies.addReply(observedIndex, clockRange, reply);
    markActive();
  }

  /** Gives {@code callback} the commit index under R8, or -1 if serving stops first. */
  void readCommitIndex(ClockRange clockRange, LongConsumer callback) {
    if (canReply(0, clockRange)) {
      callback.accept(log.getAppliedIndex());
      return;
    }
    commitIndexCallbacks.add(callback);
    awaitReply(
        0,
        clockRange,
        () -> {
          commitIndexCallbacks.remove(callback);
          callback.accept(log.getAppliedIndex());
        });
  }

  void sendRecords() {
    sendDeferred = false;
    for (FollowerStream stream : membership.getStreams()) {
      stream.sendRecords();
    }
  }

  void updateConfig(PartitionConfig config) {
    membership.updateConfig(config);
    advanceCommitIndex();
    policy.reviewMembership();
  }

  void handleAcknowledgement(Member sender, Acknowledgement acknowledgement) {
    FollowerStream stream = membership.findStream(sender);
    if (stream != null) {
      stream.handleAcknowledgement(acknowledgement);
      advanceCommitIndex();
      if (membership.getRequiredStreams().length < membership.getStreams().length
          && !membership.isInSync(stream)) {
        policy.reviewMembership();
      }
    }
  }

  void handleApplied(LogRecord record) {
    if (record.getIndex() >= epochStartIndex) {
      releaseRecords(1, record.getSize());
    }
  }

  /**
   * Commits what every required member has synced, but nothing before the epoch-start record (R1),
   * and nothing above the limit (R7).
   */
  void advanceCommitIndex() {
    long syncedIndex =
        membership.requiresEndedIncarnation()
            ? 0
            : Math.min(log.getSyncedIndex(), policy.getCommitLimit());
    for (FollowerStream stream : membership.getRequiredStreams()) {
      syncedIndex = Math.min(syncedIndex, stream.getSyncedIndex());
    }
    syncedIndex = Math.min(syncedIndex, membership.getConfig().window().limitIndex());
    if (syncedIndex >= epochStartIndex) {
      log.advanceCommitIndex(syncedIndex);
    }
    replies.releaseReplies();
    if (!serving
        && log.getAppliedIndex() >= Math.max(epochStartIndex, log.getLastIndex())
        && !membership.isHandingOver()) {
      serving = true;
      stalled = false;
      log.getState().startServing(this);
      replica.reportServingChange(List.of());
    }
  }

  void stopServing() {
    if (serving) {
      serving = false;
      replies.clear();
      timeJumpListeners.clear();
      List<LongConsumer> callbacks = List.copyOf(commitIndexCallbacks);
      commitIndexCallbacks.clear();
      callbacks.forEach(callback -> callback.accept(-1));
      replica.reportServingChange(log.getState().stopServing());
    }
  }

  /** Runs on every tick while records or replies are outstanding. */
  void handleTick() {
    active = false;
    if (closed) {
      return;
    }
    boolean outstanding =
        log.getCommitIndex() < log.getLastIndex() || replies.hasUnconfirmedReplies();
    if (outstanding) {
      advanceCommitIndex();
      policy.detectLag();
      replies.detectLag();
      markActive();
    }
    long commitDelayNanos =
        commitTimer.measureLagNanos(
            log.getCommitIndex(), log.getLastIndex(), context.health.getRunningNanos());
    stalled = Math.max(commitDelayNanos, replies.getDelayNanos()) >= STALL_NANOS;
    for (FollowerStream stream : membership.getStreams()) {
      stream.sendCommitIndex();
    }
  }

  /** Runs a few times per second, and whenever the health of a node changes. */
  void runMaintenance(long nowNanos) {
    policy.reviewMembership();
    if (serving && scrub.isDue(nowNanos)) {
      writeHeader(LogRecord.Kind.SCRUB, getTimeMicros());
      scrub.start(appendRecord().getIndex(), nowNanos);
    }
  }

  private void startEpoch() {
    if (!closed) {
      epochStartIndex = Math.max(log.getLastIndex(), getBaseIndex()) + 1;
      appendRecord(
          LogRecord.createEpochStart(
              log.getLastIndex(),
              epochStartIndex,
              membership.getConfig().primaryEpoch(),
              getTimeMicros()));
    }
  }

  private ByteWriter writeHeader(LogRecord.Kind kind, long timeMicros) {
    ByteWriter writer = context.recordWriter;
    writer.truncate(0);
    LogRecord.writeHeader(
        writer, kind, log.getLastIndex() + 1, membership.getConfig().primaryEpoch(), timeMicros);
    return writer;
  }

  private void releaseRecords(long recordCount, long byteCount) {
    uncommittedCount -= recordCount;
    context.backlog.removeRecords(recordCount);
    uncommittedBytes -= byteCount;
    context.uncommittedBytes -= byteCount;
  }

  private void markActive() {
    if (!active) {
      active = true;
      context.activePrimaries.add(this);
    }
  }
}
