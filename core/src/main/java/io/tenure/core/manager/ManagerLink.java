package io.tenure.core.manager;

import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.ReplicaReport;
import io.tenure.core.manager.proto.SiteReport;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A node's connection to the manager leader. Used on the node's event loop. */
public interface ManagerLink {
  /** Registers a new incarnation, and then keeps the map current. */
  void start(Listener listener);

  /**
   * Sends {@code proposal}, batched with others, again and again until the map shows an epoch above
   * its base epoch.
   */
  void submitProposal(Proposal proposal);

  /**
   * Returns whether a manager leader has accepted this node on a connection that is still in use.
   */
  boolean isAttached();

  /** Replaces the list of peers that this node reports as failed. */
  void reportSuspects(List<Member> suspects);

  /**
   * Sends {@code measurements} with the next heartbeat.
   *
   * @param urgent whether to send that heartbeat now
   */
  void reportMeasurements(HealthMeasurements measurements, boolean urgent);

  /** Sets the receiver of the leader's verdicts. */
  void setVerdictListener(Consumer<HealthVerdict> listener);

  /** Returns whether the last leader sends verdicts, which one of release 0.2.0 does not. */
  boolean isLeaderClassifying();

  /** Replaces the report on this node's replicas. */
  void reportReplicas(ReplicaReport report);

  /**
   * Replaces the report on this node's primaries at a site that has or is a standby.
   *
   * @param urgent whether to send it now, and not with the next heartbeat
   */
  default void reportSite(SiteReport report, boolean urgent) {}

  /**
   * Tells the manager that this incarnation is about to stop, so that it is marked down and is
   * promoted no more. Its primaries hand over by themselves.
   */
  void announceShutdown();

  /**
   * Forwards an operator's request. {@code callback} always gets a reply, which may say that no
   * manager answered.
   */
  void forwardAdminRequest(byte[] request, Consumer<byte[]> callback);

  /** The node's side of the link. */
  interface Listener {
    /**
     * Reports the new incarnation, once, after the journal has synced it (R19). {@code map} is at
     * least as new as the registration, and the link updates it in place.
     */
    void onRegistered(Member self, ClusterMap map);

    /**
     * Reports that the store is an old copy, or that the node has run on another one since (R19).
     * What the listener writes to the journal is synced with the new incarnation.
     *
     * @param intactIncarnations the listed incarnations whose data the store still holds
     */
    default void onStoreOutdated(int nodeId, List<Long> intactIncarnations, ClusterMap map) {}

    /** Reports an update that has just been applied to the map. */
    void onMapUpdated(MapUpdate update);

    /**
     * Returns the position of the replica's last record for R7, or null if it cannot report yet.
     */
    @Nullable LogPosition getLastPosition(int partition);

    /**
     * Passes whether every stored row of the replica can be read. The default suits a node without
     * state.
     */
    default void checkRows(int partition, Consumer<Boolean> callback) {
      callback.accept(true);
    }

    /** Returns how many requests this process has received for {@code partition}. */
    long getRequestCount(int partition);

    /** Returns whether this node has found its replica of {@code partition} damaged. */
    boolean isStateDamaged(int partition);

    boolean isDiskNearlyFull();

    /** Returns the partitions whose learners here have made progress since the last call. */
    default List<Integer> takeAdvancedPartitions() {
      return List.of();
    }

    /** Returns the node's capacity and the sizes of its primaries, or null if it has no state. */
    default @Nullable SpaceReport createSpaceReport(IntPredicate isPrimary) {
      return null;
    }

    /** Returns how many files hold records that a recovery has lost (R7). */
    default int getLostRecordFileCount() {
      return 0;
    }
  }
}
