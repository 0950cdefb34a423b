package io.tenure.core.replication;

import io.tenure.core.NodeContext;
import io.tenure.core.ProgressTimer;
import io.tenure.core.RunningClock;
import io.tenure.core.admission.CommitWindow;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.store.AgeSample;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordMetadata;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's role during one primary epoch.
 *
 * <p>It waits until earlier read leases have ended, appends its epoch-start record, and serves once
 * that commits (R4). It stops serving when a higher primary epoch appears.
 */
public final class Primary implements PrimaryLog {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Timers are rescheduled once the time has jumped by this much in total. */
  private static final long MIN_REPORTED_JUMP_MICROS = TimeUnit.MILLISECONDS.toMicros(10);

  /** Less is within P3's bound. */
  static final long MIN_MISSED_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  private static final long STANDBY_HOLD_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final int NO_TICK_REQUEST = -1;

  private final NodeContext node;
  private final Primaries primaries;
  private final RunningClock runningClock;
  private final Replica replica;
  private final ReplicaLog log;
  private final Membership membership;
  private final MembershipAdvisor advisor;
  private final ReplyQueue replies;
  private final TtlConfirmations ttlConfirmations = new TtlConfirmations(this);
  private final Scrub scrub;
  private final SiteRecordWriter siteRecords;
  private final CommitWindow.PartitionShare windowShare;
  private final LagTimer commitTimer = new LagTimer();
  private final ProgressTimer commitProgressTimer = new ProgressTimer();
  private final List<LongConsumer> commitIndexCallbacks = new ArrayList<>();
  private final List<Runnable> timeJumpListeners = new ArrayList<>();

  /** How many time proofs each follower has sent since serving started. */
  private final Map<Member, Long> proofCountsByMember = new HashMap<>();

  private @Nullable MissedTimeListener missedTimeListener;
  private long unreportedJumpMicros;
  private long epochStartIndex = Long.MAX_VALUE;
  private LogPosition inheritedPosition = LogPosition.ORIGIN;
  private long startNanos;
  private long lastRound;
  private long stallNanos;
  private int tickRequestIndex = NO_TICK_REQUEST;
  private boolean serving;
  private boolean suspended;
  private boolean stalled;
  private boolean closed;
  private boolean outstandingAtLastTick;
  private boolean sendDeferred;
  private boolean agesStartRequested;

  /**
   * Whether this primary has no epoch-start record, because its log is a standby's or is sealed
   * (S1, S4). The last record that it found, or its last snapshot, stands for that record.
   */
  private boolean passive;

  /** While passive: the last record that every required member is known to have synced, or -1. */
  private long replicatedIndex = -1;

  private long standbyHoldIndex = LogStore.NO_HOLD;
  private long standbyHoldEndNanos;

  Primary(
      NodeContext node,
      Primaries primaries,
      Replica replica,
      PartitionConfig config,
      FollowerLink.Pool links,
      RunningClock runningClock,
      Function<Primary, MembershipAdvisor> advisorFactory) {
    this.node = node;
    this.primaries = primaries;
    this.runningClock = runningClock;
    this.replica = replica;
    this.log = replica.getLog();
    this.windowShare = node.admission().commitWindow().createShare();
    this.membership =
        new Membership(
            this, config, links, link -> primaries.createStream(this, link), replica.getListener());
    this.replies = new ReplyQueue(node, runningClock, links, log, membership, this::markActive);
    this.scrub = new Scrub(node, membership, replica);
    this.siteRecords = new SiteRecordWriter(this);
    this.advisor = advisorFactory.apply(this);
  }

  /** Contacts the followers, and starts the epoch once {@code leaseEndNanos} has passed. */
  void start(long leaseEndNanos) {
    startNanos = node.loop().getNanos();
    membership.updateConfig(membership.getConfig());
    if (leaseEndNanos > startNanos) {
      node.loop().schedule(leaseEndNanos - startNanos, this::startEpoch);
    } else {
      startEpoch();
    }
    advisor.reviewMembership();
  }

  void close() {
    closed = true;
    windowShare.removeAllRecords();
    holdRecordsForStandby(LogStore.NO_HOLD);
    for (FollowerStream stream : membership.getStreams()) {
      stream.close();
    }
    stopServing();
  }

  public Membership getMembership() {
    return membership;
  }

  public ReplicaLog getLog() {
    return log;
  }

  public ReplyQueue getReplies() {
    return replies;
  }

  /** Returns a round that no stream of this primary has used. */
  long startRound() {
    return ++lastRound;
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

  /** Returns the index that the log would have reached at one record per microsecond. */
  long getClockIndex() {
    return Math.min(epochStartIndex, Math.max(getBaseIndex(), log.getLastIndex()))
        + (node.loop().getNanos() - startNanos) / 1000;
  }

  /** Returns whether the epoch-start record has committed. */
  boolean isEpochStarted() {
    return log.getCommitIndex() >= epochStartIndex;
  }

  /** Returns whether every required member has confirmed the log with which the epoch started. */
  public boolean isEstablished() {
    return passive ? replicatedIndex >= epochStartIndex : isEpochStarted();
  }

  /**
   * Returns the last record that a standby has committed by R1, or -1. The log's commit index is
   * higher after a snapshot.
   */
  public long getReplicatedIndex() {
    return replicatedIndex;
  }

  /** Appends a committed record of the active site (S1). Call it only once established. */
  public void appendCopiedRecord(LogRecord record) {
    log.appendRecord(record);
    replicateRecord(record);
    if (record.getKind() == LogRecord.Kind.SCRUB) {
      scrub.start(record.getIndex(), node.loop().getNanos());
    }
  }

  /** Returns whether a move waits for a scrub record, which a standby cannot append itself. */
  public boolean isScrubRequested() {
    return scrub.isRequested();
  }

  /** Makes a scrub due on behalf of the standby. */
  public void requestScrub() {
    scrub.makeDue();
  }

  /** Returns the index after which records are held for a standby, or {@link LogStore#NO_HOLD}. */
  public long getStandbyHoldIndex() {
    return standbyHoldIndex;
  }

  /**
   * Keeps the records after a standby's snapshot beyond the retention, as for a learner. The hold
   * ends unless it is repeated within {@link #STANDBY_HOLD_NANOS}.
   */
  public void holdRecordsForStandby(long afterIndex) {
    standbyHoldEndNanos = node.loop().getNanos() + STANDBY_HOLD_NANOS;
    if (afterIndex != standbyHoldIndex) {
      standbyHoldIndex = afterIndex;
      updateHold();
    }
  }

  void updateHold() {
    long lowestIndex = standbyHoldIndex;
    for (FollowerStream stream : membership.getStreams()) {
      lowestIndex = Math.min(lowestIndex, stream.getHeldAfterIndex());
    }
    primaries.holdRecords(log.getPartition(), lowestIndex);
  }

  /** Returns whether fewer than two members have space beyond their reserves (R16). */
  public boolean lacksDiskSpace() {
    return primaries.lacksDiskSpace(this);
  }

  /**
   * Continues a standby's log after a snapshot of the active site, which the followers need too.
   */
  void handleLogReset() {
    startPassively();
    for (FollowerStream stream : membership.getStreams()) {
      stream.restart();
    }
  }

  /** Seals the log, ends a cancelled seal, or records a change of the holdoff (S4, S7). */
  public void applySiteState() {
    SiteState site = replica.getSite();
    if (closed || site.isStandby() || epochStartIndex == Long.MAX_VALUE) {
      return;
    }
    if (!passive) {
      siteRecords.appendDueRecords(site);
    } else if (!siteRecords.isSealInForce(site)) {
      startEpoch();
    }
  }

  public boolean isServing() {
    return serving;
  }

  /** Returns whether a commit or a read has been waiting for longer than an eviction takes. */
  public boolean isStalled() {
    return stalled;
  }

  /** Returns for how long records have waited without any commit, or a read for confirmation. */
  public long getStallNanos() {
    return stallNanos;
  }

  public boolean isDivergent() {
    return replica.isDivergent();
  }

  /** Returns whether the follower of {@code stream} may hold the last copy of some history. */
  boolean needsHistoryOf(FollowerStream stream) {
    return replica.getTransfer().isHistorySource(stream.getMember());
  }

  ReplicaTransfer getTransfer() {
    return replica.getTransfer();
  }

  /** Appends the record that raises the history floor (R23). Call it only while serving. */
  public void appendHistoryFloor(long floorIndex) {
    appendRecord(
        LogRecord.createHistoryFloor(
            log.getLastIndex() + 1,
            membership.getConfig().primaryEpoch(),
            getTimeMicros(),
            floorIndex));
  }

  @Override
  public boolean hasLevel3() {
    return replica.hasLevel3();
  }

  @Override
  public int getPartitionCount() {
    return replica.getPartitionCount();
  }

  @Override
  public long getBaseIndex() {
    return membership.getConfig().window().baseIndex();
  }

  @Override
  public long getTimeMicros() {
    return log.getClock().getTimeMicros(node.loop().getNanos());
  }

  @Override
  public long getAgesIndex() {
    return log.getAges().getStartIndex();
  }

  @Override
  public List<AgeSample> listAgeSamples() {
    return log.getAges().listSamples();
  }

  /** Applies the higher ages to the deadlines, and passes them to the followers. */
  void reportAgesChanged() {
    timeJumpListeners.forEach(Runnable::run);
    for (FollowerStream stream : membership.getStreams()) {
      if (stream.isStreaming()) {
        stream.requestAcknowledgement();
      }
    }
  }

  /**
   * Appends the record from which ages count, with the shared time that the members have confirmed.
   */
  private void startAgesIfDue() {
    agesStartRequested = false;
    if (replica.isAgesStartDue()) {
      writeHeader(LogRecord.Kind.AGES_START, getTimeMicros());
      appendRecord();
    }
  }

  @Override
  public void addTimeJumpListener(Runnable listener) {
    timeJumpListeners.add(listener);
  }

  @Override
  public void setMissedTimeListener(MissedTimeListener listener) {
    missedTimeListener = listener;
  }

  /**
   * Compares the clock with the time that has passed between two answers of one follower. That
   * follower read its node clock after the sample in {@code earlier} was sent (R11).
   *
   * @return the missed time if it notably exceeds {@code reportedMicros}, and otherwise that value
   */
  long detectMissedTime(
      Acknowledgement earlier, long sampleIndex, Acknowledgement later, long reportedMicros) {
    long provenMicros =
        earlier.appendTimeMicros()
            + Limits.discountDrift((later.clockNanos() - earlier.clockNanos()) / 1000);
    long missedMicros = provenMicros - getTimeMicros();
    if (missedTimeListener == null || missedMicros - reportedMicros < MIN_MISSED_MICROS) {
      return reportedMicros;
    }
    missedTimeListener.onTimeMissed(earlier.appendTimeMicros(), sampleIndex, provenMicros);
    return missedMicros;
  }

  /** Applies {@code proof} to the records that this log is known to share with its primary's. */
  void acceptTimeProof(Acknowledgement.TimeProof proof) {
    if (missedTimeListener == null || proof.provenMicros() - getTimeMicros() < MIN_MISSED_MICROS) {
      return;
    }
    if (proof.primaryEpoch() == membership.getConfig().primaryEpoch()) {
      missedTimeListener.onTtlTimeProven(proof.index(), proof.provenMicros());
    } else if (proof.primaryEpoch() == inheritedPosition.primaryEpoch()) {
      missedTimeListener.onTtlTimeProven(
          Math.min(proof.index(), inheritedPosition.index()), proof.provenMicros());
    }
  }

  /**
   * Requests the proofs that have not arrived since serving started. Each acknowledgement carries
   * one, and an idle partition gets no acknowledgement otherwise.
   */
  private void requestTimeProofs() {
    for (FollowerStream stream : membership.getStreams()) {
      Acknowledgement acknowledgement = stream.getLastAcknowledgement();
      if (acknowledgement != null
          && acknowledgement.timeProof() != null
          && stream.isStreaming()
          && proofCountsByMember.getOrDefault(stream.getMember(), 0L)
              < AppendSample.MAX_SAMPLE_COUNT) {
        stream.requestClockSample();
      }
    }
  }

  /** Adopts a member's partition time if it is later (R11). */
  void raiseTime(long timeMicros) {
    unreportedJumpMicros += log.getClock().raiseTime(timeMicros, node.loop().getNanos());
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
  public ByteWriter beginRecord(long timeMicros, String principal) {
    ByteWriter writer = writeHeader(LogRecord.Kind.EFFECTS, timeMicros);
    RecordMetadata.encode(writer, node.loop().getWallMillis(), principal);
    return writer;
  }

  @Override
  public LogRecord appendRecord() {
    return appendRecord(new LogRecord(primaries.getRecordWriter().toByteArray()));
  }

  LogRecord appendRecord(LogRecord record) {
    log.appendRecord(record);

    windowShare.addRecord(record.getSize());
    return replicateRecord(record);
  }

  private LogRecord replicateRecord(LogRecord record) {
    primaries.addUncommittedRecord(record.getSize(), membership.hasLearner());
    if (membership.hasLearner()) {
      for (FollowerStream stream : membership.getStreams()) {
        stream.countAppendedBytes(record.getSize());
      }
    }
    if (!sendDeferred) {
      sendDeferred = true;
      primaries.deferSend(this);
    }
    markActive();
    return record;
  }

  @Override
  public @Nullable ErrorCode checkAdmission() {
    return primaries.checkAdmission(this);
  }

  @Override
  public long getFollowerShareBytes(long otherCallersBytes) {
    return getMembership().getFollowerShareBytes(otherCallersBytes);
  }

  boolean isCommitQueueOverflowing() {
    return windowShare.isOverflowing();
  }

  @Override
  public boolean canReply(long observedIndex, ClockRange clockRange) {
    return replies.canReply(observedIndex, clockRange);
  }

  @Override
  public void awaitReply(long observedIndex, ClockRange clockRange, Runnable reply) {
    replies.addReply(observedIndex, clockRange, reply);
  }

  @Override
  public boolean tryConfirmTime(ClockRange clockRange) {
    return log.getAges().isStarted() || ttlConfirmations.tryConfirm(clockRange);
  }

  @Override
  public void awaitConfirmedTime(ClockRange clockRange, Runnable action) {
    ttlConfirmations.awaitConfirmation(clockRange, action);
    markActive();
  }

  TtlConfirmations getTtlConfirmations() {
    return ttlConfirmations;
  }

  /** Returns whether commits wait for a joining learner. */
  boolean isAwaitingLearner() {
    return advisor.getCommitLimit() != Long.MAX_VALUE;
  }

  /** Gives {@code callback} the commit index under R8, or -1 if serving stops first. */
  public void readCommitIndex(ClockRange clockRange, LongConsumer callback) {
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

  void handleSync() {
    advanceCommitIndex();
    for (FollowerStream stream : membership.getStreams()) {
      stream.sendSyncedRecords();
    }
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
    advisor.reviewMembership();
  }

  void handleAcknowledgement(Member sender, Acknowledgement acknowledgement) {
    FollowerStream stream = membership.findStream(sender);
    if (stream != null) {
      stream.handleAcknowledgement(acknowledgement);
      if (serving && acknowledgement.timeProof() != null) {
        proofCountsByMember.merge(sender, 1L, Long::sum);
      }
      advanceCommitIndex();
      if (membership.hasLearner() && !membership.isInSync(stream)) {
        advisor.reviewMembership();
      }
    }
  }

  void handleApplied(LogRecord record) {
    if (!passive
        && record.getIndex() >= epochStartIndex
        && windowShare.removeRecord(record.getSize())) {
      windowShare.addCommitDelay(1000 * (getTimeMicros() - record.getTimeMicros()));
    }
  }

  /**
   * Commits what every required member has synced, but nothing before the epoch-start record (R1),
   * and nothing above the limit (R7). Nor before the start of the ages, because no member's shared
   * time is adopted after it (R11).
   */
  void advanceCommitIndex() {
    long syncedIndex =
        membership.requiresEndedIncarnation()
            ? 0
            : Math.min(log.getSyncedIndex(), advisor.getCommitLimit());
    for (FollowerStream stream : membership.getRequiredStreams()) {
      syncedIndex = Math.min(syncedIndex, stream.getSyncedIndex());
    }
    syncedIndex = Math.min(syncedIndex, membership.getConfig().window().limitIndex());
    if (syncedIndex >= Math.max(epochStartIndex, getAgesIndex())) {
      commitRecords(syncedIndex);
      if (passive && syncedIndex > replicatedIndex) {
        replicatedIndex = syncedIndex;
        replica.getListener().onCopyReplicated(log.getPartition());
      }
    }
    replies.releaseReplies();
    ttlConfirmations.startHeldRequests();
    if (!serving && (passive || log.findSealId() != 0)) {
      return;
    }
    if (!serving && !suspended && isEpochStarted()) {
      startAgesIfDue();
    }
    if (!serving
        && !suspended
        && log.getAppliedIndex() >= Math.max(epochStartIndex, log.getLastIndex())) {
      serving = true;
      stalled = false;
      log.getState().startServing(this);
      requestTimeProofs();
      replica.getListener().onServingChanged(log.getPartition(), List.of());
    }
  }

  /** Cancels a tick that would find no work, and this primary gone from the CPU's cache. */
  private void commitRecords(long index) {
    if (index <= log.getCommitIndex()) {
      return;
    }
    log.advanceCommitIndex(index);
    boolean noticesQueued = true;
    for (FollowerStream stream : membership.getStreams()) {
      noticesQueued &= stream.queueCommitNotice();
    }
    if (noticesQueued
        && tickRequestIndex != NO_TICK_REQUEST
        && !outstandingAtLastTick
        && !isOutstanding()) {
      primaries.cancelTick(tickRequestIndex);
      clearTickRequest();
    }
  }

  /**
   * Stops or resumes serving. A primary that may have been deposed without knowing it returns its
   * calls, so that even those that wait for nothing but an event look for a successor.
   */
  public void setSuspended(boolean newSuspended) {
    if (newSuspended == suspended) {
      return;
    }
    suspended = newSuspended;
    if (suspended) {
      stopServing();
    } else {
      advanceCommitIndex();
    }
  }

  void stopServing() {
    if (serving) {
      serving = false;
      replies.clear();
      ttlConfirmations.clear();
      timeJumpListeners.clear();
      missedTimeListener = null;
      agesStartRequested = false;
      proofCountsByMember.clear();
      List<LongConsumer> callbacks = List.copyOf(commitIndexCallbacks);
      commitIndexCallbacks.clear();
      callbacks.forEach(callback -> callback.accept(-1));
      replica.getListener().onServingChanged(log.getPartition(), log.getState().stopServing());
    }
  }

  /** Runs on every tick while records or replies are outstanding. */
  void handleTick() {
    if (closed) {
      return;
    }
    boolean outstanding = isOutstanding();
    if (outstanding) {
      advanceCommitIndex();
      advisor.detectLag();
      membership.extendWindowIfDue();
      markActive();
    }
    if (outstanding || outstandingAtLastTick) {
      measureStall();
      membership.announceBlockage();
    }
    outstandingAtLastTick = outstanding;
    for (FollowerStream stream : membership.getStreams()) {
      stream.sendCommitIndex();
    }
  }

  private void measureStall() {
    long commitDelayNanos =
        commitTimer.measureLagNanos(
            log.getCommitIndex(), log.getLastIndex(), runningClock.getNanos());
    windowShare.handleTick(commitDelayNanos);
    stalled = Math.max(commitDelayNanos, replies.getDelayNanos()) >= STALL_NANOS;
    long awaitedIndex =
        log.getCommitIndex() < log.getLastIndex() ? log.getCommitIndex() + 1 : ProgressTimer.IDLE;
    stallNanos =
        Math.max(
            commitProgressTimer.measureWaitNanos(awaitedIndex, runningClock.getNanos()),
            replies.getDelayNanos());
  }

  /** Runs a few times per second, and whenever the health of a node changes. */
  public void runMaintenance(long nowNanos) {
    membership.announceBlockage();
    for (FollowerStream stream : membership.getStreams()) {
      stream.sendCommitIndex(); // A wait for a learner may have withheld it past the last tick.
    }
    advisor.reviewMembership();
    membership.extendWindowIfDue();
    applySiteState();
    if (standbyHoldIndex != LogStore.NO_HOLD && nowNanos >= standbyHoldEndNanos) {
      holdRecordsForStandby(LogStore.NO_HOLD);
    }
    if (serving) {
      requestTimeProofs();
    }
    if (serving && !agesStartRequested && replica.isAgesStartDue()) {
      agesStartRequested = true;
      awaitConfirmedTime(ClockRange.NONE, this::startAgesIfDue);
    }
    if (serving && scrub.isDue(nowNanos)) {
      writeHeader(LogRecord.Kind.SCRUB, getTimeMicros());
      scrub.start(appendRecord().getIndex(), nowNanos);
    }
  }

  private void startEpoch() {
    if (replica.getSite().isStandby() || siteRecords.isSealInForce(replica.getSite())) {
      startPassively();
    } else if (!closed) {
      passive = false;
      inheritedPosition = log.getLastPosition();
      epochStartIndex = Math.max(log.getLastIndex(), getBaseIndex()) + 1;
      appendRecord(
          LogRecord.createEpochStart(
              log.getLastIndex(),
              epochStartIndex,
              membership.getConfig().primaryEpoch(),
              getTimeMicros(),
              getTransfer().getInitialFloor(membership.getConfig().generationIndex())));
      applySiteState();
    }
  }

  private void startPassively() {
    if (!closed) {
      passive = true;
      epochStartIndex = log.getLastIndex();
      replicatedIndex = -1;
      markActive();
      advanceCommitIndex();
    }
  }

  private ByteWriter writeHeader(LogRecord.Kind kind, long timeMicros) {
    ByteWriter writer = primaries.getRecordWriter();
    writer.truncate(0);
    LogRecord.writeHeader(
        writer, kind, log.getLastIndex() + 1, membership.getConfig().primaryEpoch(), timeMicros);
    return writer;
  }

  private void markActive() {
    if (tickRequestIndex == NO_TICK_REQUEST) {
      tickRequestIndex = primaries.requestTick(this);
    }
  }

  void clearTickRequest() {
    tickRequestIndex = NO_TICK_REQUEST;
  }

  private boolean isOutstanding() {
    return log.getCommitIndex() < log.getLastIndex()
        || replies.hasUnconfirmedReplies()
        || ttlConfirmations.hasHeldRequests();
  }
}
