package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.RunningClock;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.manager.Proposal;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.CommitNotice;
import io.tenure.core.state.PartitionState;
import io.tenure.core.state.StateService;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.SiteHoldoff;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.EventLoop;
import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongConsumer;

/**
 * One replica on node 0 of three, whose links, store, state and listener only record their calls.
 * The test delivers every event.
 */
final class ReplicaFixture {
  static final List<Member> MEMBERS = List.of(new Member(0, 1), new Member(1, 1), new Member(2, 1));

  /** The calls that the protocol has made, as text. */
  final List<String> calls = new ArrayList<>();

  final List<Proposal> proposals = new ArrayList<>();
  final List<Acknowledgement> acknowledgements = new ArrayList<>();
  final Replica replica;

  private final ClusterMap map = new ClusterMap(1);
  private final Map<Integer, FollowerLink> linksByNodeId = new HashMap<>();
  private final Map<Integer, Append> lastAppendsByNodeId = new HashMap<>();
  private final Map<Integer, Long> replacementCountsByNodeId = new HashMap<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final PrimaryLink primaryLink = createPrimaryLink();
  private LongConsumer syncListener = _ -> {};
  private long lastSequence;

  /** Answers a call of a fake, or returns null for the default of its return type. */
  private interface Answer {
    Object answerCall(String methodName, Object[] arguments);
  }

  ReplicaFixture() {
    NodeContext node =
        new NodeContext(
            new UUID(0, 0), new NodeSettings(), createLoop(), null, null, new Counters());
    PartitionState state = createState();
    ReplicaLogs logs =
        new ReplicaLogs(
            node,
            createStore(),
            createFake(
                StateService.class, (name, _) -> name.equals("getPartitionState") ? state : null));
    FollowerLink.Pool links =
        createFake(
            FollowerLink.Pool.class,
            (name, arguments) ->
                name.equals("getLink")
                    ? linksByNodeId.computeIfAbsent((int) arguments[0], this::createFollowerLink)
                    : name.equals("getHost") ? "host-" + arguments[0] : null);
    MembershipAdvisor advisor =
        createFake(
            MembershipAdvisor.class,
            (name, _) -> name.equals("getCommitLimit") ? Long.MAX_VALUE : null);
    Primaries primaries =
        new Primaries(
            node,
            logs,
            links,
            new RunningClock(0),
            new DiskBucket(node.loop(), 1 << 20),
            _ -> advisor);
    replica =
        new Replica(
            node,
            MEMBERS.getFirst(),
            map,
            logs.getLog(0),
            primaries,
            createListener(),
            _ -> createFake(ReplicaTransfer.class, (_, _) -> null),
            0);
  }

  /** Delivers a configuration whose first member is the primary, since {@code primaryEpoch}. */
  void applyConfig(long epoch, long primaryEpoch, IndexWindow window, int... inSyncIds) {
    List<Member> inSync = Arrays.stream(inSyncIds).mapToObj(MEMBERS::get).toList();
    PartitionConfig config =
        new PartitionConfig(
            0,
            epoch,
            primaryEpoch,
            inSync.getFirst(),
            inSync,
            List.of(0, 1, 2),
            PartitionConfig.NO_NODE,
            false,
            0,
            false,
            false,
            window);
    map.applyUpdate(
        new MapUpdate(map.getVersion(), map.getVersion() + 1, 1, List.of(), List.of(config)));
    replica.applyConfig();
    runDeferredTasks();
  }

  Primary getPrimary() {
    return replica.getPrimary();
  }

  FollowerStream getStream(int nodeId) {
    return getPrimary().getMembership().findStream(MEMBERS.get(nodeId));
  }

  /** Makes the primary append a record, and returns its index. */
  long appendRecord() {
    getPrimary().beginRecord(getPrimary().getTimeMicros(), "");
    long index = getPrimary().appendRecord().getIndex();
    runDeferredTasks();
    return index;
  }

  void syncLog() {
    syncListener.accept(lastSequence);
  }

  void acknowledgeIndex(int nodeId, long index) {
    acknowledgeIndex(nodeId, index, getPrimary().getTimeMicros());
  }

  /** Answers the last append to the node. */
  void acknowledgeIndex(int nodeId, long index, long timeMicros) {
    Append append = lastAppendsByNodeId.get(nodeId);
    replica.handleAcknowledgement(
        MEMBERS.get(nodeId),
        new Acknowledgement(
            0,
            append.epoch(),
            append.primaryEpoch(),
            append.round(),
            Acknowledgement.Status.SYNCED,
            index,
            timeMicros,
            0,
            replacementCountsByNodeId.getOrDefault(nodeId, 0L),
            append.timeMicros(),
            null,
            null,
            List.of()));
  }

  /** Delivers an append of node 1. */
  void receiveAppend(
      long primaryEpoch, LogPosition previous, long commitIndex, LogRecord... records) {
    replica.handleAppend(
        primaryLink,
        new Append(
            0,
            primaryEpoch,
            primaryEpoch,
            1,
            Append.Order.APPEND,
            previous,
            commitIndex,
            0,
            Append.TimeOrder.RAISE,
            List.of(),
            List.of(records),
            /* awaitsJoin= */ false,
            List.of()));
  }

  void receiveCommitNotice(long round, long commitIndex) {
    replica.handleCommitNotice(primaryLink, new CommitNotice.Entry(0, round, commitIndex));
  }

  /** Returns the calls since the last time. */
  List<String> takeCalls() {
    List<String> takenCalls = List.copyOf(calls);
    calls.clear();
    return takenCalls;
  }

  private void runDeferredTasks() {
    while (!deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  private EventLoop createLoop() {
    return createFake(
        EventLoop.class,
        (name, arguments) ->
            switch (name) {
              case "defer" -> deferredTasks.add((Runnable) arguments[0]);
              case "getWallMillis" -> 1_000L;
              case "getRandom" -> new SplittableRandom(1);
              default -> null;
            });
  }

  private LogStore createStore() {
    return createFake(
        LogStore.class,
        (name, arguments) -> {
          switch (name) {
            case "setSyncListener" -> syncListener = (LongConsumer) arguments[0];
            case "truncate" -> calls.add("truncate " + arguments[1]);
            case "append" -> {
              calls.add("store " + ((LogRecord) arguments[1]).getIndex());
              return ++lastSequence;
            }
            default -> {}
          }
          return null;
        });
  }

  private PartitionState createState() {
    return createFake(
        PartitionState.class,
        (name, _) ->
            switch (name) {
              case "getAppliedPosition" -> LogPosition.ORIGIN;
              case "getSiteHoldoff" -> SiteHoldoff.NONE;
              case "startServing" -> calls.add(name);
              case "stopServing" -> {
                calls.add(name);
                yield List.of();
              }
              default -> null;
            });
  }

  private ProgressListener createListener() {
    return createFake(
        ProgressListener.class,
        (name, arguments) ->
            switch (name) {
              case "onCommitted" -> calls.add("commit " + ((LogRecord) arguments[1]).getIndex());
              case "onProposed" -> proposals.add((Proposal) arguments[0]);
              default -> null;
            });
  }

  private FollowerLink createFollowerLink(int nodeId) {
    return createFake(
        FollowerLink.class,
        (name, arguments) ->
            switch (name) {
              case "getMember" -> MEMBERS.get(nodeId);
              case "isEstablished", "isWritable" -> true;
              case "sendAppend" -> {
                recordAppend(nodeId, (Append) arguments[0]);
                yield null;
              }
              default -> null;
            });
  }

  private void recordAppend(int nodeId, Append append) {
    Append previous = lastAppendsByNodeId.put(nodeId, append);
    if (previous != null && previous.round() != append.round()) {
      replacementCountsByNodeId.remove(nodeId);
    }
    if (append.timeOrder() == Append.TimeOrder.REPLACE) {
      replacementCountsByNodeId.merge(nodeId, 1L, Long::sum);
    }
    append
        .records()
        .forEach(record -> calls.add("send %d to %d".formatted(record.getIndex(), nodeId)));
  }

  private PrimaryLink createPrimaryLink() {
    return createFake(
        PrimaryLink.class,
        (name, arguments) ->
            switch (name) {
              case "equals" -> true; // There is one such link.
              case "getMember" -> MEMBERS.get(1);
              case "send" -> acknowledgements.add((Acknowledgement) arguments[0]);
              default -> null;
            });
  }

  private static <T> T createFake(Class<T> type, Answer answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Object result = answer.answerCall(method.getName(), arguments);
              Class<?> resultType = method.getReturnType();
              return result != null || resultType == void.class
                  ? result
                  : Array.get(Array.newInstance(resultType, 1), 0);
            }));
  }
}
