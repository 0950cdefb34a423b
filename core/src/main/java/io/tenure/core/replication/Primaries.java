package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates a node's primaries, batches their sends and passes ticks to the busy ones. */
public final class Primaries {
  private final NodeContext node;
  private final ReplicaLogs logs;
  private final FollowerLink.Pool links;
  private final RunningClock runningClock;
  private final DiskBucket rebuildLimiter;
  private final Function<Primary, MembershipAdvisor> advisorFactory;
  private final ByteWriter recordWriter = new ByteWriter();
  private final DeferredBatch<Primary> unsentPrimaries;
  private final List<@Nullable Primary> activePrimaries = new ArrayList<>();
  private boolean hasStalledPrimary;

  public Primaries(
      NodeContext node,
      ReplicaLogs logs,
      FollowerLink.Pool links,
      RunningClock runningClock,
      DiskBucket rebuildLimiter,
      Function<Primary, MembershipAdvisor> advisorFactory) {
    this.node = node;
    this.logs = logs;
    this.links = links;
    this.runningClock = runningClock;
    this.rebuildLimiter = rebuildLimiter;
    this.advisorFactory = advisorFactory;
    this.unsentPrimaries = new DeferredBatch<>(node.loop(), Primary::sendRecords);
  }

  /** Returns whether the last tick found a commit or a read that has long been waiting. */
  public boolean hasStalledPrimary() {
    return hasStalledPrimary;
  }

  public void handleTick(long nowNanos) {
    node.admission().commitWindow().handleTick(nowNanos);
    List<Primary> duePrimaries = new ArrayList<>(activePrimaries);
    duePrimaries.removeIf(Objects::isNull);
    activePrimaries.clear();
    duePrimaries.forEach(Primary::clearTickRequest);
    hasStalledPrimary = false;
    for (Primary primary : duePrimaries) {
      primary.handleTick();
      hasStalledPrimary |= primary.isStalled();
    }
  }

  Primary createPrimary(Replica replica, PartitionConfig config) {
    return new Primary(node, this, replica, config, links, runningClock, advisorFactory);
  }

  FollowerStream createStream(Primary primary, FollowerLink link) {
    return new FollowerStream(node, primary, link, logs.getStore(), rebuildLimiter);
  }

  /** Returns the writer in which one record at a time is encoded. */
  ByteWriter getRecordWriter() {
    return recordWriter;
  }

  void addUncommittedRecord(int byteCount, boolean hasLearner) {
    if (hasLearner) {
      rebuildLimiter.creditBytes(byteCount);
    }
  }

  @Nullable ErrorCode checkAdmission(Primary primary) {
    if (primary.isCommitQueueOverflowing()) {
      node.counters().increment(Counters.Event.OVERLOAD_REFUSALS);
      return ErrorCode.OVERLOADED;
    }
    return lacksDiskSpace(primary) ? ErrorCode.DISK_FULL : null;
  }

  void holdRecords(int partition, long afterIndex) {
    logs.getStore().holdRecords(partition, afterIndex);
  }

  boolean lacksDiskSpace(Primary primary) {
    return primary.getMembership().lacksDiskSpace(logs.getStore().isNearlyFull());
  }

  /** Has {@code primary} send its records at the end of this iteration of the event loop. */
  void deferSend(Primary primary) {
    unsentPrimaries.add(primary);
  }

  /**
   * Gives {@code primary} the next tick. An idle one gets none.
   *
   * @return the index for {@link #cancelTick}, which is valid until that tick
   */
  int requestTick(Primary primary) {
    activePrimaries.add(primary);
    return activePrimaries.size() - 1;
  }

  void cancelTick(int requestIndex) {
    activePrimaries.set(requestIndex, null);
  }
}
