package io.tenure.core.manager.cluster;

import io.tenure.core.manager.proto.CounterReport;
import io.tenure.core.manager.proto.NodeRecord;
import io.tenure.core.manager.proto.Registration;
import io.tenure.core.manager.proto.StoreRecord;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.map.Member;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The rules that decide which incarnations' data a node's store holds (R19).
 *
 * <p>Each store of a node has its own counter and incarnations. So a start on an empty directory
 * does not invalidate the store that was absent meanwhile, and that store never stands in for the
 * incarnations that ran without it.
 */
public final class StoreRules {
  private final ClusterState state;

  public StoreRules(ClusterState state) {
    this.state = state;
  }

  /** Returns whether {@code report} is higher than the stored counter of its sender's store. */
  public boolean raisesCounter(CounterReport report) {
    return findRaisedStoreIndex(report) >= 0;
  }

  /**
   * Returns the incarnation that has written the journal of {@code node}'s present store, unless
   * that store is an old copy or the node has run on another one since.
   */
  public static long getMinJournalIncarnation(NodeRecord node) {
    return node.getStoresList().subList(0, node.getStoresCount() - 1).stream()
        .flatMap(store -> store.getIncarnationsList().stream())
        .reduce(node.getLossIncarnation(), Math::max);
  }

  void applyCounter(CounterReport report) {
    int storeIndex = findRaisedStoreIndex(report);
    if (storeIndex >= 0) {
      NodeRecord.Builder node = state.getNode(report.getNodeId()).toBuilder();
      node.getStoresBuilder(storeIndex).setCounter(report.getCounter());
      state.putNodeOutsideMap(report.getNodeId(), node.build());
    }
  }

  /** Judges the store with which {@code node} has just registered its incarnation. */
  void registerStore(int nodeId, NodeRecord.Builder node, Registration registration) {
    String storeId = registration.getProcess().getStoreId();
    List<StoreRecord> previousStores = List.copyOf(node.getStoresList());
    NavigableSet<Long> listedIncarnations = listIncarnations(nodeId);
    StoreRecord.Builder present = StoreRecord.newBuilder().setStoreId(storeId);
    node.clearStores().setLossIncarnation(node.getIncarnation());
    for (StoreRecord store : previousStores) {
      List<Long> incarnations =
          store.getIncarnationsList().stream().filter(listedIncarnations::contains).toList();
      if (store.getStoreId().equals(storeId)) {
        present.setCounter(store.getCounter());
        if (isLatestCopy(store, ManagerMessages.toCounter(registration.getCounter()))) {
          present.addAllIncarnations(incarnations);
          node.setLossIncarnation(state.getNode(nodeId).getLossIncarnation());
        }
      } else if (!incarnations.isEmpty() && registration.hasCounter()) {
        // Release 0.1.0 forgot the other stores, so the replay of its entries must too.
        long lastIncarnation = store.getIncarnationsList().getLast();
        StoreRecord.Builder absent = node.addStoresBuilder().mergeFrom(store).clearIncarnations();
        absent.addAllIncarnations(incarnations);
        if (!listedIncarnations.contains(lastIncarnation)) {
          absent.addIncarnations(lastIncarnation);
        }
      }
    }
    node.addStores(present.addIncarnations(node.getIncarnation()));
    recordListedStores(nodeId, node, listedIncarnations);
  }

  /** Declares the store of the superseded {@code member} lost, unless it has returned meanwhile. */
  void applyStoreLoss(Member member) {
    if (state.isStoreAbsent(member)) {
      NodeRecord.Builder node = state.getNode(member.nodeId()).toBuilder();
      state.putNodeOutsideMap(
          member.nodeId(), node.addLostIncarnations(member.incarnation()).build());
    }
  }

  /**
   * Carries the listed incarnations' store ids over a registration, and the declarations of loss
   * for every store except the one that has registered.
   */
  private void recordListedStores(
      int nodeId, NodeRecord.Builder node, NavigableSet<Long> listedIncarnations) {
    node.clearStoreIdsByIncarnation().clearLostIncarnations();
    for (long incarnation : listedIncarnations) {
      Member member = new Member(nodeId, incarnation);
      String storeId = state.findStoreId(member);
      if (storeId != null) {
        node.putStoreIdsByIncarnation(incarnation, storeId);
      }
      if (state.isDeclaredLost(member) && !node.getProcess().getStoreId().equals(storeId)) {
        node.addLostIncarnations(incarnation);
      }
    }
  }

  /** Derives the stores of the nodes in a snapshot of release 0.1.0, which had no counters. */
  void addMissingStores() {
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      NodeRecord node = state.getNode(nodeId);
      if (node.getStoresCount() == 0) {
        NavigableSet<Long> incarnations =
            listIncarnations(nodeId).tailSet(node.getLossIncarnation(), /* inclusive= */ true);
        incarnations.add(node.getIncarnation());
        StoreRecord.Builder store =
            StoreRecord.newBuilder()
                .setStoreId(node.getProcess().getStoreId())
                .addAllIncarnations(incarnations);
        state.putNodeOutsideMap(nodeId, node.toBuilder().addStores(store).build());
      }
    }
  }

  /** A counter beyond the store's last incarnation belongs to the journal of another store. */
  private static boolean isLatestCopy(StoreRecord store, StoreCounter counter) {
    return counter.compareTo(ManagerMessages.toCounter(store.getCounter())) >= 0
        && counter.incarnation() <= store.getIncarnationsList().getLast();
  }

  private int findRaisedStoreIndex(CounterReport report) {
    StoreCounter counter = ManagerMessages.toCounter(report.getCounter());
    List<StoreRecord> stores = state.getNode(report.getNodeId()).getStoresList();
    for (int storeIndex = 0; storeIndex < stores.size(); storeIndex++) {
      StoreRecord store = stores.get(storeIndex);
      if (store.getIncarnationsList().contains(counter.incarnation())
          && counter.compareTo(ManagerMessages.toCounter(store.getCounter())) > 0) {
        return storeIndex;
      }
    }
    return -1;
  }

  /**
   * Returns the node's incarnations that in-sync sets list. A superseded one that is not among them
   * is never listed again (R2).
   */
  private NavigableSet<Long> listIncarnations(int nodeId) {
    return state.getConfigsOfNode(nodeId).stream()
        .map(config -> config.findInSync(nodeId))
        .filter(Objects::nonNull)
        .map(Member::incarnation)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
