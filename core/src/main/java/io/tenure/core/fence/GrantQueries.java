package io.tenure.core.fence;

import io.tenure.core.NodeContext;
import io.tenure.core.peer.GrantFrameHandler;
import io.tenure.core.peer.Peers;
import io.tenure.core.replication.Replica;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a grant in one round trip, by asking all members of its partition at once (R18). It also
 * answers and relays the queries of other nodes. Queries can only prove that a grant is current.
 */
public final class GrantQueries implements Acceptor.Service, GrantFrameHandler {
  /** Gets the outcome of a {@link Round} at most once, and never during {@link #startRound}. */
  public interface Listener {
    /** {@code confirmed} is true if the grant was current at an instant after the round began. */
    void onRoundEnded(boolean confirmed);
  }

  /** The queries of one check. */
  public final class Round {
    private final long sequence;
    private final List<Member> unansweredMembers;
    private final Listener listener;

    private Round(long sequence, List<Member> unansweredMembers, Listener listener) {
      this.sequence = sequence;
      this.unansweredMembers = unansweredMembers;
      this.listener = listener;
    }

    /** Returns whether one of the members has been silent since an earlier round was overdue. */
    public boolean hasSilentMember() {
      return !silentNodeIds.isEmpty()
          && unansweredMembers.stream().anyMatch(member -> silentNodeIds.get(member.nodeId()));
    }

    public void markOverdue() {
      unansweredMembers.forEach(member -> silentNodeIds.set(member.nodeId()));
    }

    /** Discards further answers. */
    public void cancel() {
      roundsBySequence.remove(sequence);
    }
  }

  private final Member self;
  private final ClusterMap map;
  private final GrantWitness witness;
  private final QueryLinks links;
  private final Long2ObjectHashMap<Round> roundsBySequence = new Long2ObjectHashMap<>();
  private final BitSet silentNodeIds = new BitSet();

  /** The inbound connections that carry only grant queries. */
  private final Map<Integer, Connection> connectionsByNodeId = new HashMap<>();

  /** For each node, the connection of its last query that this node has relayed. */
  private final Map<Integer, Consumer<Message>> returnPathsByNodeId = new HashMap<>();

  private long lastSequence;

  /** {@code replicaLookup} returns null for a partition of which this node has no replica. */
  public GrantQueries(
      NodeContext context,
      Member self,
      ClusterMap map,
      Peers peers,
      IntFunction<@Nullable Replica> replicaLookup) {
    this.self = self;
    this.map = map;
    this.witness = new GrantWitness(replicaLookup);
    this.links = new QueryLinks(context, self, map, peers, this::onAnswer);
  }

  /**
   * Asks the members of {@code config}, or returns null if they cannot all confirm. It also does if
   * this node is their primary, whose own confirmation takes one round trip (R8).
   */
  public @Nullable Round startRound(
      PartitionConfig config, Operation.CheckToken check, Listener listener) {
    if (!map.getMode().hasLevel3() || config.primary().nodeId() == self.nodeId()) {
      return null;
    }
    List<Member> members = new ArrayList<>(config.inSync());
    members.remove(config.primary());
    members.addFirst(config.primary());
    long sequence = ++lastSequence;
    for (Member member : members) {
      GrantQuery query =
          new GrantQuery(
              self,
              sequence,
              member,
              config.partition(),
              config.primaryEpoch(),
              members,
              check.name(),
              check.token());
      if (!(member.nodeId() == self.nodeId() ? confirmsQuery(query) : links.sendQuery(query))) {
        return null;
      }
    }
    members.remove(self);
    Round round = new Round(sequence, members, listener);
    roundsBySequence.put(sequence, round);
    return round;
  }

  public void handleTick(long nowNanos) {
    links.handleTick(nowNanos);
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    int nodeId = hello.sender().nodeId();
    connection.prioritizeInput();
    // A node has one link, so an earlier one has ended without notice, as in a power loss.
    Connection replaced = connectionsByNodeId.put(nodeId, connection);
    if (replaced != null) {
      replaced.close();
    }
    return new ConnectionHandler() {
      @Override
      public void onFrame(int type, ByteReader body) {
        if (type != FrameTypes.GRANT_QUERY) {
          throw new MalformedDataException(
              "frame type %d is not valid among grant queries".formatted(type));
        }
        onQuery(hello.sender(), body, connection::send);
      }

      @Override
      public void onClose(CloseReason reason, String detail) {
        connectionsByNodeId.remove(nodeId, connection);
        returnPathsByNodeId.remove(nodeId);
      }
    };
  }

  private boolean confirmsQuery(GrantQuery query) {
    return query.target().equals(self) && witness.confirmsQuery(query);
  }

  /** A query is relayed at most once, so that different maps cannot make it circle. */
  @Override
  public void onQuery(Member sender, ByteReader body, Consumer<Message> returnPath) {
    GrantQuery query = GrantQuery.decode(body);
    if (query.target().nodeId() != self.nodeId()
        && query.origin().equals(sender)
        && links.sendToMember(query.target(), query)) {
      returnPathsByNodeId.put(sender.nodeId(), returnPath);
    } else {
      returnPath.accept(query.createAnswer(confirmsQuery(query)));
    }
  }

  @Override
  public void onAnswer(ByteReader body) {
    GrantAnswer answer = GrantAnswer.decode(body);
    if (!answer.origin().equals(self)) {
      Consumer<Message> returnPath = returnPathsByNodeId.get(answer.origin().nodeId());
      if (returnPath != null) {
        returnPath.accept(answer);
      }
      return;
    }
    silentNodeIds.clear(answer.target().nodeId());
    Round round = roundsBySequence.get(answer.sequence());
    if (round != null
        && round.unansweredMembers.remove(answer.target())
        && (!answer.confirmed() || round.unansweredMembers.isEmpty())) {
      round.cancel();
      round.listener.onRoundEnded(answer.confirmed());
    }
  }
}
