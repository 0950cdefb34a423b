package io.tenure.server.raft;

import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.server.raft.RaftProto.GroupRequest;
import io.tenure.server.raft.RaftProto.GroupResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An operator's commands to the manager group. Any thread may call them. Each is safe to repeat,
 * and its future fails with a {@link GroupException}.
 */
public final class GroupClient {
  private final EventLoop loop;
  private final Network network;

  public GroupClient(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /**
   * Forms a group of the running, empty {@code managers}, and returns its random cluster id once a
   * leader has applied the first command. Fails with {@link AlreadyInitializedException} if one of
   * them belongs to a cluster.
   *
   * @param managers the addresses by which managers reach each other and nodes reach them
   * @param firstCommand a deterministic function from the cluster id to the state machine's first
   *     command
   */
  public CompletableFuture<UUID> bootstrap(
      List<Address> managers, Function<UUID, byte[]> firstCommand, Duration timeout) {
    return bootstrap(managers, firstCommand, _ -> false, timeout);
  }

  /**
   * Like {@link #bootstrap(List, Function, Duration)}, for a first command that differs between
   * attempts.
   *
   * @param isEquivalent whether the first command that an interrupted attempt has stored can
   *     replace {@code firstCommand}
   */
  public CompletableFuture<UUID> bootstrap(
      List<Address> managers,
      Function<UUID, byte[]> firstCommand,
      Predicate<byte[]> isEquivalent,
      Duration timeout) {
    return bootstrap(managers, /* clusterId= */ null, firstCommand, isEquivalent, timeout);
  }

  /** Creates the group with {@code clusterId}, as a standby needs, or else with a random one. */
  public CompletableFuture<UUID> bootstrap(
      List<Address> managers,
      @Nullable UUID clusterId,
      Function<UUID, byte[]> firstCommand,
      Predicate<byte[]> isEquivalent,
      Duration timeout) {
    return runOnLoop(
        timeout,
        calls ->
            new GroupBootstrap(
                    calls,
                    managers,
                    clusterId != null
                        ? clusterId
                        : new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()),
                    firstCommand,
                    isEquivalent)
                .createGroup());
  }

  /**
   * Returns how far the median of the wall clocks of {@code managers} and this process is ahead of
   * this process's. Of two middle clocks, the later one counts.
   */
  public CompletableFuture<Duration> fetchClockOffset(List<Address> managers, Duration timeout) {
    return runOnLoop(
        timeout,
        calls -> {
          List<Long> offsetsMillis = new ArrayList<>(List.of(0L));
          return CompletableFuture.allOf(
                  managers.stream()
                      .map(
                          address ->
                              calls
                                  .callManager(address, GroupCalls.QUERY)
                                  .thenAccept(
                                      response -> {
                                        if (response.getWallMillis()
                                            != 0) { // An earlier release sends none.
                                          offsetsMillis.add(
                                              response.getWallMillis() - loop.getWallMillis());
                                        }
                                      }))
                      .toArray(CompletableFuture[]::new))
              .thenApply(
                  _ ->
                      Duration.ofMillis(
                          offsetsMillis.stream().sorted().toList().get(offsetsMillis.size() / 2)));
        });
  }

  /**
   * Replaces the manager at {@code oldAddress}, which may be down, by the running, empty manager at
   * {@code newAddress}. Returns the group's addresses once the new manager votes and the old one
   * does not.
   *
   * @param managers the address of at least one running manager of the group
   */
  public CompletableFuture<List<Address>> replaceManager(
      List<Address> managers, Address oldAddress, Address newAddress, Duration timeout) {
    var replacement =
        RaftProto.Replacement.newBuilder()
            .setOldAddress(oldAddress.toString())
            .setNewAddress(newAddress.toString())
            .build();
    // The new manager is queried first: if an earlier attempt made it join, the leader's later
    // response lists it.
    return runOnLoop(
        timeout,
        calls ->
            calls
                .callManager(newAddress, GroupCalls.QUERY)
                .thenCompose(
                    newManager ->
                        calls
                            .callUntil(
                                managers,
                                GroupCalls.QUERY,
                                GroupResponse::getLeader,
                                "managers %s had no leader".formatted(managers))
                            .thenCompose(
                                leader ->
                                    commitReplacement(calls, replacement, leader, newManager)))
                .thenApply(GroupClient::getManagerAddresses));
  }

  /**
   * States that the store of the manager at {@code lostAddress} will not return, so that the
   * present cold start stops waiting for it.
   *
   * @param managers the address of at least one running manager of the group
   */
  public CompletableFuture<?> declareLost(
      List<Address> managers, Address lostAddress, Duration timeout) {
    return runOnLoop(
        timeout,
        calls ->
            calls.callUntil(
                managers,
                GroupRequest.newBuilder().setLostAddress(lostAddress.toString()).build(),
                GroupResponse::getLossDeclared,
                "none of the managers %s waited for a cold start".formatted(managers)));
  }

  private static CompletableFuture<GroupResponse> commitReplacement(
      GroupCalls calls,
      RaftProto.Replacement replacement,
      GroupResponse leader,
      GroupResponse newManager) {
    boolean empty =
        newManager.getPhase() == RaftProto.Phase.EMPTY
            && (newManager.getClusterId().isEmpty()
                || newManager.getClusterId().equals(leader.getClusterId()));
    // A voter that is being replaced can take its place back.
    if (!empty
        && !leader.getManagerAddressesList().contains(replacement.getNewAddress())
        && !leader.getVoterAddressesList().contains(replacement.getNewAddress())) {
      throw new GroupException(
          "new manager %s holds cluster state; restart it with an empty data directory"
              .formatted(replacement.getNewAddress()));
    }
    return calls.callUntil(
        GroupCalls.listNamedAddresses(leader),
        GroupRequest.newBuilder().setReplacement(replacement).build(),
        response ->
            response.getManagerAddressesList().contains(replacement.getNewAddress())
                && response.getVoterAddressesList().contains(replacement.getNewAddress())
                && !response.getVoterAddressesList().contains(replacement.getOldAddress()),
        "manager %s did not replace %s"
            .formatted(replacement.getNewAddress(), replacement.getOldAddress()));
  }

  private static List<Address> getManagerAddresses(GroupResponse response) {
    return response.getManagerAddressesList().stream().map(Address::parse).toList();
  }

  private <T> CompletableFuture<T> runOnLoop(
      Duration timeout, Function<GroupCalls, CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(new GroupCalls(loop, network, timeout))
        .thenComposeAsync(operation, loop);
  }
}
