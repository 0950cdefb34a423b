package io.tenure.core.manager.link;

import io.tenure.core.NodeContext;
import io.tenure.core.manager.proto.Leadership;
import io.tenure.core.manager.proto.LeadershipProbe;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import io.tenure.runtime.ScheduledTask;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to the manager that leads. Without one it connects to every known manager and
 * adopts the first that announces leadership, so a paused manager delays nothing.
 *
 * <p>With a leader, it keeps an idle <em>spare</em> connection to every manager. A failover then
 * needs no handshake, of which every node would otherwise start one with every manager during the
 * election. See journal/manager-failover-at-scale.md.
 */
final class LeaderConnector {
  private static final Logger logger = LoggerFactory.getLogger(LeaderConnector.class);
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A candidate that has not answered for this long may be half open, and is replaced. */
  private static final long CANDIDATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_SPARE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_SPARE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  interface Listener {
    /** Reports a new connection to a leader. Requests on earlier connections get no reply. */
    void onLeaderConnected();

    void onLeaderFrame(int type, ByteReader body);

    void onLeaderMessage(LinkMessage message);

    void onLeaderLost();
  }

  private final NodeContext context;
  private final EventLoop loop;
  private final List<Address> seedAddresses;
  private final Listener listener;
  private final Map<Address, ManagerConnection> candidates = new LinkedHashMap<>();
  private final Map<Address, GrowingTimeout> handshakeTimeouts = new HashMap<>();
  private final Set<Address> incompatibleSeeds = new HashSet<>();
  private final Set<Address> addressesWithoutProbes = new HashSet<>();
  private final Set<Address> memberAddresses = new LinkedHashSet<>();
  private volatile List<Address> confirmedAddresses = List.of();
  private @Nullable ManagerConnection leader;
  private @Nullable ScheduledTask retryTask;

  /** Whether the search runs although a leader is connected. */
  private boolean leaderOverdue;

  private long retryNanos = MIN_RETRY_NANOS;
  private long nextSearchNanos;
  private long nextWarningNanos;
  private String lastError = "none";

  LeaderConnector(NodeContext context, List<Address> seedAddresses, Listener listener) {
    this.context = context;
    this.loop = context.loop();
    this.seedAddresses = List.copyOf(seedAddresses);
    this.listener = listener;
  }

  /** Closes the connection to the leader, if any, and searches for the leader. */
  void reconnect() {
    closeLeader();
    startSearch();
  }

  /**
   * Starts or ends a search beside the connection to the leader, which stays in use until another
   * one announces leadership. A leader that is only late thus gets no further handshake or request
   * to attach.
   */
  void setLeaderOverdue(boolean overdue) {
    if (leader != null && overdue != leaderOverdue) {
      leaderOverdue = overdue;
      if (overdue) {
        startSearch();
      } else {
        endSearch(leader);
      }
    }
  }

  boolean isSearching() {
    return leader == null || leaderOverdue;
  }

  private void startSearch() {
    addressesWithoutProbes.clear();
    long nowNanos = loop.getNanos();
    retryNanos = MIN_RETRY_NANOS;
    nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
    cancelRetry();
    retryTask = loop.schedule(Math.max(0, nextSearchNanos - nowNanos), this::connectCandidates);
  }

  /** Closes all connections, and ends the search. */
  void closeConnections() {
    if (leader != null) {
      leader.connection.close();
      leader = null;
    }
    maintainCandidates(Set.of());
    cancelRetry();
  }

  /** Returns the members that a leader last announced, or none. Thread-safe. */
  List<Address> getConfirmedAddresses() {
    return confirmedAddresses;
  }

  /** Returns the address of the connected leader, or of the follower that relays to it. */
  Address getLeaderAddress() {
    return Objects.requireNonNull(leader, "no leader is connected").address;
  }

  /** Sends {@code message} if a leader is connected. */
  void sendMessage(Message message) {
    if (leader != null) {
      leader.connection.send(message);
    }
  }

  private void connectCandidates() {
    long nowNanos = loop.getNanos();
    nextSearchNanos = nowNanos + MIN_RETRY_NANOS;
    Set<Address> addresses = new LinkedHashSet<>(seedAddresses);
    addresses.addAll(memberAddresses);
    maintainCandidates(addresses);
    if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      logger.warn(
          "No leader among the managers {}; a new cluster needs `tenure init`. Last error: {}",
          addresses,
          lastError);
    }
    retryTask =
        loop.schedule(
            retryNanos + loop.getRandom().nextLong(retryNanos / 4), this::connectCandidates);
    retryNanos = Math.min(MAX_RETRY_NANOS, retryNanos * 3 / 2);
  }

  /** The random delay spreads the handshakes of all nodes after a failover. */
  private void scheduleSpareCheck() {
    retryTask =
        loop.schedule(
            loop.getRandom().nextLong(MIN_SPARE_CHECK_NANOS, MAX_SPARE_CHECK_NANOS),
            () -> {
              Set<Address> addresses = new LinkedHashSet<>(memberAddresses);
              addresses.removeAll(addressesWithoutProbes);
              maintainCandidates(addresses);
              scheduleSpareCheck();
            });
  }

  /** Leaves one candidate for each of {@code addresses}, and probes those that have answered. */
  private void maintainCandidates(Set<Address> addresses) {
    for (ManagerConnection candidate : List.copyOf(candidates.values())) {
      if (!addresses.contains(candidate.address) || candidate.checkTimeout()) {
        candidate.closeCandidate();
      } else {
        candidate.sendProbeIfDue();
      }
    }
    for (Address address : addresses) {
      candidates.computeIfAbsent(address, ManagerConnection::new);
    }
  }

  private void adoptLeader(ManagerConnection manager) {
    closeLeader();
    leader = manager;
    candidates.remove(manager.address);
    endSearch(manager);
    listener.onLeaderConnected();
  }

  private void endSearch(ManagerConnection connectedLeader) {
    cancelRetry();
    if (connectedLeader.acceptsProbes) {
      List.copyOf(candidates.values()).forEach(ManagerConnection::keepAsSpare);
      scheduleSpareCheck();
    } else {
      maintainCandidates(Set.of());
    }
  }

  private void closeLeader() {
    if (leader != null) {
      leader.connection.close();
      leader = null;
      leaderOverdue = false;
      listener.onLeaderLost();
    }
  }

  /** Only a leader has applied its log. Another manager may list the members of long ago. */
  private void recordMembers(Leadership leadership) {
    List<Address> addresses =
        leadership.getMemberAddressesList().stream().map(Address::parse).toList();
    if (leadership.getLeader()) {
      memberAddresses.clear();
      confirmedAddresses = addresses;
    }
    memberAddresses.addAll(addresses);
  }

  private void cancelRetry() {
    if (retryTask != null) {
      retryTask.cancel();
    }
  }

  private final class ManagerConnection implements ConnectionHandler {
    final Address address;
    final Connection connection;
    final GrowingTimeout handshakeTimeout;

    /** When the connection was opened, or the last probe was sent while none was unanswered. */
    long requestNanos = loop.getNanos();

    boolean answered;
    boolean acceptsProbes;

    /** Whether the last announcement was that of a follower. */
    boolean following;

    /** What the manager knows of this node. It takes a new connection for a search. */
    boolean reportedSearching = true;

    ManagerConnection(Address address) {
      this.address = address;
      this.handshakeTimeout = handshakeTimeouts.computeIfAbsent(address, _ -> new GrowingTimeout());
      this.connection = context.network().connect(address, this);
      connection.send(new Hello(context.clusterId(), Role.NODE, Member.NONE));
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      switch (type) {
        case FrameTypes.WELCOME -> {
          incompatibleSeeds.remove(address);
        }
        case FrameTypes.REFUSAL -> handleRefusal(Refusal.decode(body));
        case FrameTypes.MANAGER_LINK -> handleMessage(LinkFrame.decodeMessage(body));
        default -> {
          if (isLeader()) {
            listener.onLeaderFrame(type, body);
          }
        }
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      discardConnection(detail);
    }

    boolean checkTimeout() {
      return !answered
          && handshakeTimeout.checkExpiry(loop.getNanos() - requestNanos, CANDIDATE_TIMEOUT_NANOS);
    }

    void sendProbeIfDue() {
      long nowNanos = loop.getNanos();
      boolean searching = isSearching();
      if (acceptsProbes
          && (searching != reportedSearching
              || (answered && nowNanos - requestNanos >= PROBE_INTERVAL_NANOS))) {
        requestNanos = answered ? nowNanos : requestNanos;
        answered = false;
        reportedSearching = searching;
        connection.send(
            new LinkFrame(
                LinkMessage.newBuilder()
                    .setLeadershipProbe(LeadershipProbe.newBuilder().setSearching(searching))));
      }
    }

    /** Closes a connection that an earlier release would take for a request to relay. */
    void keepAsSpare() {
      if (addressesWithoutProbes.contains(address)) {
        closeCandidate();
      } else if (reportedSearching) {
        sendProbeIfDue();
      }
    }

    void closeCandidate() {
      connection.close();
      candidates.remove(address);
    }

    private boolean isLeader() {
      return equals(leader);
    }

    private void handleMessage(LinkMessage message) {
      if (!message.hasLeadership()) {
        if (isLeader()) {
          listener.onLeaderMessage(message);
        }
        return;
      }
      Leadership leadership = message.getLeadership();
      if (leadership.getMemberAddressesCount() > 0) {
        try {
          recordMembers(leadership);
        } catch (IllegalArgumentException e) {
          throw new MalformedDataException(
              "manager %s sent an invalid member: %s".formatted(address, e.getMessage()));
        }
      }
      handleLeadership(leadership);
    }

    private void handleLeadership(Leadership leadership) {
      // A follower that starts to lead has won a later election than the connected leader.
      boolean elected = following && leadership.getLeader();
      following = !leadership.getLeader();
      acceptsProbes = leadership.getAcceptsProbes();
      answered = acceptsProbes; // Without probes, the connection is replaced at its timeout.
      handshakeTimeout.reset();
      if (!acceptsProbes) {
        addressesWithoutProbes.add(address);
      }
      if (isLeader()) {
        if (following) {
          reconnect();
        }
      } else if (leadership.getLeader() && (isSearching() || elected)) {
        adoptLeader(this);
      } else if (!isSearching() && leadership.getStartsRelay()) {
        closeCandidate();
      } else if (!isSearching()) {
        keepAsSpare();
      }
    }

    /**
     * Ends a misconfigured node. A node that has reached its managers before keeps serving without
     * them.
     */
    private void handleRefusal(Refusal refusal) {
      if (refusal.code() != ErrorCode.UNAVAILABLE
          && refusal.code() != ErrorCode.OVERLOADED
          && memberAddresses.isEmpty()) {
        incompatibleSeeds.add(address);
        Invariants.checkInvariant(
            !incompatibleSeeds.containsAll(seedAddresses),
            "the managers %s refuse this node: %s",
            seedAddresses,
            refusal.message());
      }
      connection.close();
      discardConnection(refusal.message());
    }

    private void discardConnection(String detail) {
      lastError = address + ": " + detail;
      if (isLeader()) {
        reconnect();
      } else {
        candidates.remove(address);
      }
    }
  }
}
