package io.tenure.core.history;

import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's part of R23: its floor, its reports and its request to delete its log. */
public final class ReplicaHistory {
  private static final long MIN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A gap can keep thousands of a node's logs for a whole retention. */
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Outlasts the interval at which a store repeats its request. */
  private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final HistoryService service;
  private final LogStore store;
  private final Replica replica;
  private final int partition;
  private final Map<Member, Long> expiryNanosByUnassignedSource = new LinkedHashMap<>(0);
  private @Nullable FloorController controller;

  /** {@code Long.MIN_VALUE} before the first request, and {@code Long.MAX_VALUE} during one. */
  private long deletionRetryNanos = Long.MIN_VALUE;

  private long retryIntervalNanos = MIN_RETRY_NANOS;

  ReplicaHistory(HistoryService service, LogStore store, Replica replica) {
    this.service = service;
    this.store = store;
    this.replica = replica;
    this.partition = replica.getLog().getPartition();
  }

  /** Returns the first index that the feed promises, or less if this replica is behind. */
  public long getFloor() {
    PartitionConfig config = service.getMap().findConfig(partition);
    return Math.max(getStoredFloor(), (config == null ? 0 : config.generationIndex()) + 1);
  }

  /** Returns false until the first floor of a partition that has run at feature level 2. */
  public boolean hasStoredFloor() {
    return getStoredFloor() > 0;
  }

  private long getStoredFloor() {
    return replica.getTransfer().hasLostState() ? 0 : replica.getLog().getState().getHistoryFloor();
  }

  /** Returns the stores that have recently asked to delete their logs. */
  public List<Member> listUnassignedSources() {
    expiryNanosByUnassignedSource.values().removeIf(nanos -> nanos <= service.getNanos());
    return List.copyOf(expiryNanosByUnassignedSource.keySet());
  }

  /** Runs a few times per second. */
  public void reviewHistory() {
    FloorController current = findController();
    if (current != null) {
      current.reviewFloor(service.getNanos());
    }
    PartitionConfig config = findUnassignedConfig();
    if (config != null && replica.getLog().getLastIndex() > 0) {
      requestDeletion(config);
    } else if (deletionRetryNanos != Long.MAX_VALUE) {
      deletionRetryNanos = Long.MIN_VALUE;
      retryIntervalNanos = MIN_RETRY_NANOS;
    }
  }

  /** Makes a primary check soon whether the floor can rise, because a reader waits for that. */
  public void requestFloorReview() {
    if (controller != null) {
      controller.requestPoll();
    }
  }

  /** Runs {@code action} later, if the members have the history of this primary's learner. */
  public void confirmDiscard(Member learner, Runnable action) {
    FloorController current = findController();
    if (current != null) {
      current.confirmDeletion(
          learner,
          /* unassignedReport= */ null,
          confirmed -> {
            if (confirmed) {
              action.run();
            }
          });
    }
  }

  boolean mayRaiseFloor() {
    return !hasStoredFloor() || store.getHistoryBounds(partition).getStartIndex() > getFloor();
  }

  void handleRequest(
      HistoryRequest.Kind kind,
      List<HistoryReport> unassignedStores,
      Consumer<Optional<HistoryReport>> callback) {
    for (HistoryReport report : unassignedStores) {
      expiryNanosByUnassignedSource.put(report.sender(), service.getNanos() + SOURCE_TIMEOUT_NANOS);
    }
    Consumer<Boolean> reply =
        accepted ->
            callback.accept(
                accepted && !replica.getTransfer().isReplacing()
                    ? Optional.of(createReport())
                    : Optional.empty());
    FloorController current = findController();
    if (kind == HistoryRequest.Kind.QUERY) {
      reply.accept(true);
    } else if (current != null && kind == HistoryRequest.Kind.DECLARE_LOSS) {
      current.declareLoss(reply);
    } else if (current != null && unassignedStores.size() == 1) {
      HistoryReport requester = unassignedStores.getFirst();
      current.confirmDeletion(requester.sender(), requester, reply);
    } else {
      reply.accept(false);
    }
  }

  private HistoryReport createReport() {
    return new HistoryReport(
        service.getSelf(),
        replica.getHighestEpoch(),
        getFloor(),
        replica.getLog().getAppliedIndex(),
        store.getHistoryBounds(partition),
        store.getMissingHistoryAge(partition).toMillis(),
        service.getRetention().toMillis(),
        replica.getTransfer().isRepairingHistory(),
        !store.mayLackHistory(partition),
        store.isNearlyFull());
  }

  private @Nullable FloorController findController() {
    Primary primary = service.getMap().getMode().hasLevel3() ? replica.getPrimary() : null;
    if (controller != null && !controller.belongsTo(primary)) {
      controller.close();
      controller = null;
    }
    if (controller == null && primary != null) {
      controller = new FloorController(service, this, primary);
    }
    return controller;
  }

  private @Nullable PartitionConfig findUnassignedConfig() {
    PartitionConfig config = service.getMap().findConfig(partition);
    return config == null || config.assigned().contains(service.getSelf().nodeId()) ? null : config;
  }

  private void requestDeletion(PartitionConfig config) {
    if (service.getNanos() < deletionRetryNanos || replica.getTransfer().isReplacing()) {
      return;
    }
    deletionRetryNanos = Long.MAX_VALUE;
    service.sendRequest(
        config.primary().nodeId(),
        partition,
        HistoryRequest.Kind.CONFIRM_DELETION,
        List.of(createReport()),
        confirmation -> {
          deletionRetryNanos = service.getNanos() + retryIntervalNanos;
          retryIntervalNanos = Math.min(MAX_RETRY_NANOS, 2 * retryIntervalNanos);
          if (confirmation.isPresent() && findUnassignedConfig() != null) {
            // A join since the confirmation has raised the epoch, which voids it.
            replica.deleteData(confirmation.get().epoch());
          }
        });
  }
}
