package io.tenure.server.raft;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Address;
import io.tenure.server.raft.RaftProto.GroupDefinition;
import io.tenure.server.raft.RaftProto.GroupRequest;
import io.tenure.server.raft.RaftProto.GroupResponse;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One attempt to create a manager group. It queries every manager, has each store the group's
 * definition, and only then activates them. A repeated attempt adopts a stored definition. Managers
 * are visited in sorted order, so the first one decides between concurrent attempts.
 */
final class GroupBootstrap {
  private final GroupCalls calls;
  private final List<Address> addresses;
  private final Predicate<byte[]> isEquivalent;
  private final Map<Long, Address> addressesByProcessId = new HashMap<>();
  private Function<UUID, byte[]> firstCommand;
  private UUID clusterId;
  private boolean clusterIdStored;

  GroupBootstrap(
      GroupCalls calls,
      List<Address> addresses,
      UUID proposedClusterId,
      Function<UUID, byte[]> firstCommand,
      Predicate<byte[]> isEquivalent) {
    this.isEquivalent = isEquivalent;
    this.calls = calls;
    this.addresses = addresses.stream().sorted(Comparator.comparing(Address::toString)).toList();
    this.clusterId = proposedClusterId;
    this.firstCommand = firstCommand;
  }

  CompletableFuture<UUID> createGroup() {
    if (addresses.size() % 2 == 0 || addresses.size() > 7) {
      throw new GroupException(
          "the manager count is %d; it must be 1, 3, 5 or 7".formatted(addresses.size()));
    }
    return callEachManager(_ -> GroupCalls.QUERY, this::checkUninitialized)
        .thenCompose(_ -> callEachManager(this::createPrepareRequest, this::checkUninitialized))
        // One active manager activates the others.
        .thenCompose(
            _ ->
                calls.callUntil(
                    addresses,
                    GroupRequest.newBuilder().setActivateClusterId(clusterId.toString()).build(),
                    response ->
                        response.getLeader()
                            && response.getClusterId().equals(clusterId.toString()),
                    "managers %s elected no leader".formatted(addresses)))
        .thenCompose(_ -> awaitEveryManager())
        .thenApply(_ -> clusterId);
  }

  /** Until every manager is current, the group does not survive the loss of its leader. */
  private CompletableFuture<Void> awaitEveryManager() {
    return CompletableFuture.allOf(
        addresses.stream()
            .map(
                address ->
                    calls.callManagerUntil(
                        address,
                        GroupCalls.QUERY,
                        response -> response.getPhase() == RaftProto.Phase.CURRENT,
                        "cluster %s was created, but manager %s did not join"
                            .formatted(clusterId, address)))
            .toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<?> callEachManager(
      Function<Address, GroupRequest> requestFactory,
      BiConsumer<Address, GroupResponse> responseHandler) {
    CompletableFuture<?> chain = CompletableFuture.completedFuture(true);
    for (Address address : addresses) {
      chain =
          chain
              .thenCompose(_ -> calls.callManager(address, requestFactory.apply(address)))
              .thenAccept(response -> responseHandler.accept(address, response));
    }
    return chain;
  }

  private void checkUninitialized(Address address, GroupResponse response) {
    if (response.getPhase() == RaftProto.Phase.REPLACED) {
      throw new GroupException(
          "manager %s was replaced; restart it with an empty data directory".formatted(address));
    }
    if (response.getStoreUnreadable()) {
      throw new GroupException(
          "manager %s cannot read its %s, which may belong to a cluster; repair its disk"
              .formatted(address, RaftLogFile.NAME));
    }
    if (!response.getClusterId().isEmpty()) {
      throw new AlreadyInitializedException(address, UUID.fromString(response.getClusterId()));
    }
    Address alias = addressesByProcessId.put(response.getProcessId(), address);
    if ((alias != null && !alias.equals(address))
        || Collections.frequency(addresses, address) > 1) {
      throw new GroupException("manager %s appears twice in %s".formatted(address, addresses));
    }
    if (!response.hasDefinition()) {
      return;
    }
    if (!clusterIdStored) {
      clusterIdStored = true;
      clusterId = UUID.fromString(response.getDefinition().getClusterId());
      byte[] storedCommand = response.getDefinition().getFirstCommand().toByteArray();
      if (isEquivalent.test(storedCommand)) {
        firstCommand = _ -> storedCommand;
      }
    }
    if (!response.getDefinition().equals(createDefinition())) {
      throw new GroupException(
          "manager %s holds an interrupted initialization of managers %s with other parameters; repeat that command, or restart the managers with empty data directories"
              .formatted(
                  address,
                  response.getDefinition().getInitialMembersList().stream()
                      .map(RaftProto.Member::getAddress)
                      .toList()));
    }
  }

  private GroupRequest createPrepareRequest(Address address) {
    return GroupRequest.newBuilder()
        .setPrepare(
            RaftProto.Identity.newBuilder()
                .setDefinition(createDefinition())
                .setMember(createMember(address)))
        .build();
  }

  private GroupDefinition createDefinition() {
    return GroupDefinition.newBuilder()
        .setClusterId(clusterId.toString())
        .addAllInitialMembers(addresses.stream().map(this::createMember).toList())
        .setFirstCommand(ByteString.copyFrom(firstCommand.apply(clusterId)))
        .build();
  }

  private RaftProto.Member createMember(Address address) {
    return GroupMember.encode(new GroupMember(addresses.indexOf(address) + 1L, address));
  }
}
