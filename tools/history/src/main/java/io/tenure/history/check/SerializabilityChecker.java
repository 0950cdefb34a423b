package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.TransactionCall;
import io.tenure.history.HistoryEvent.TransactionCall.KeyState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Calls on keys of any partitions take effect whole, at most once, and in one order that agrees
 * with real time. The checker builds the graph of the dependencies that the events prove, which
 * must have no cycle.
 *
 * <p>Versions order the values of a key that were read. A write that nobody read follows the value
 * that its own call read, and every value whose call ended before its own started.
 */
final class SerializabilityChecker extends Checker {
  SerializabilityChecker() {
    super("P2", "strict serializability", "calls on keys of transactions across partitions");
  }

  /** A state of a key that was read, with the indexes of its calls. {@code writer} may be -1. */
  private record Version(long valueId, int writer, List<Integer> readers) {}

  private static final class KeyCalls {
    /** By value id. Deletes are not among them. */
    final Map<Long, Integer> writersByValue = new HashMap<>();

    final List<Integer> writers = new ArrayList<>();
    final NavigableMap<Long, Version> versions = new TreeMap<>();
    final Map<Long, Long> versionsByValue = new HashMap<>();
    final Map<Integer, Long> versionsByReader = new HashMap<>();
    boolean deleted;
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    List<TransactionCall> calls = history.transactionCalls;
    Map<String, KeyCalls> keys = new LinkedHashMap<>();
    BitSet effectiveCalls = new BitSet();
    for (int index = 0; index < calls.size(); index++) {
      effectiveCalls.set(index, calls.get(index).outcome() == Outcome.OK);
      for (KeyState write : calls.get(index).writes()) {
        KeyCalls key = keys.computeIfAbsent(write.key(), _ -> new KeyCalls());
        key.writers.add(index);
        if (write.valueId() == HistoryEvent.ABSENT) {
          key.deleted = true;
        } else {
          key.writersByValue.put(write.valueId(), index);
        }
      }
    }
    for (int index = 0; index < calls.size(); index++) {
      for (KeyState read : calls.get(index).reads()) {
        addRead(
            history,
            keys.computeIfAbsent(read.key(), _ -> new KeyCalls()),
            index,
            read,
            effectiveCalls,
            report);
      }
    }
    report.addChecked(effectiveCalls.cardinality());

    DependencyGraph graph = new DependencyGraph(calls.size());
    keys.values().forEach(key -> addKeyEdges(history, key, effectiveCalls, graph));
    addTimeEdges(history, effectiveCalls, graph);
    List<Integer> cycle = graph.findCycle();
    if (!cycle.isEmpty()) {
      report.addViolation(
          "no serial order exists: each of these calls must precede the next, and the last the"
              + " first",
          cycle.stream()
              .filter(node -> node < calls.size())
              .map(calls::get)
              .toArray(HistoryEvent[]::new));
    }
  }

  private static void addRead(
      IndexedHistory history,
      KeyCalls key,
      int reader,
      KeyState read,
      BitSet effectiveCalls,
      CheckReport report) {
    List<TransactionCall> calls = history.transactionCalls;
    if (read.version() == HistoryEvent.ABSENT && key.deleted) {
      return; // Any of the deletes may have left that state.
    }
    int writer = key.writersByValue.getOrDefault(read.valueId(), -1);
    Version version =
        key.versions.computeIfAbsent(
            read.version(), _ -> new Version(read.valueId(), writer, new ArrayList<>()));
    long firstVersion = key.versionsByValue.computeIfAbsent(read.valueId(), _ -> read.version());
    if (version.valueId != read.valueId()) {
      report.addViolation(
          "key %s had two values at version %d".formatted(read.key(), read.version()),
          calls.get(version.readers.getFirst()),
          calls.get(reader));
    } else if (firstVersion != read.version()) {
      report.addViolation(
          "one put of key %s took effect at versions %d and %d"
              .formatted(read.key(), firstVersion, read.version()),
          writer < 0 ? null : calls.get(writer),
          calls.get(reader));
    } else if (writer < 0 && read.version() != HistoryEvent.ABSENT && history.startsEmpty) {
      report.addViolation(
          "key %s had a value that no call wrote".formatted(read.key()), calls.get(reader));
    } else if (writer >= 0 && calls.get(writer).outcome().isRefusal()) {
      report.addViolation(
          "a refused write of key %s took effect".formatted(read.key()),
          calls.get(writer),
          calls.get(reader));
    } else if (writer == reader) {
      report.addViolation(
          "a transaction read its own write of key %s".formatted(read.key()), calls.get(reader));
    } else if (writer >= 0) {
      effectiveCalls.set(writer);
    }
    version.readers.add(reader);
    key.versionsByReader.put(reader, read.version());
  }

  private static void addKeyEdges(
      IndexedHistory history, KeyCalls key, BitSet effectiveCalls, DependencyGraph graph) {
    // By the end of its call, the highest version that is known to exist from then on.
    NavigableMap<Long, Long> versionsByEndNanos = new TreeMap<>();
    Set<Integer> observedWriters = new HashSet<>();
    Version previous = null;
    for (Map.Entry<Long, Version> entry : key.versions.entrySet()) {
      Version version = entry.getValue();
      version.readers.forEach(reader -> graph.addEdge(version.writer, reader));
      if (previous != null) {
        addSuccessor(previous, version.writer, graph);
      }
      observedWriters.add(version.writer);
      long endNanos =
          version.writer < 0 ? -IndexedHistory.NEVER : getEndNanos(history, version.writer);
      versionsByEndNanos.tailMap(endNanos).clear();
      versionsByEndNanos.put(endNanos, entry.getKey());
      previous = version;
    }
    for (int writer : key.writers) {
      if (!effectiveCalls.get(writer)) {
        continue;
      }
      Long replacedVersion = key.versionsByReader.get(writer);
      if (replacedVersion != null) {
        addSuccessor(Objects.requireNonNull(key.versions.get(replacedVersion)), writer, graph);
        Map.Entry<Long, Version> next = key.versions.higherEntry(replacedVersion);
        graph.addEdge(writer, next == null ? -1 : next.getValue().writer);
      } else if (!observedWriters.contains(writer)) {
        Map.Entry<Long, Long> earlier =
            versionsByEndNanos.lowerEntry(history.transactionCalls.get(writer).startNanos());
        if (earlier != null) {
          addSuccessor(Objects.requireNonNull(key.versions.get(earlier.getValue())), writer, graph);
        }
      }
    }
  }

  private static void addSuccessor(Version version, int writer, DependencyGraph graph) {
    graph.addEdge(version.writer, writer);
    version.readers.forEach(reader -> graph.addEdge(reader, writer));
  }

  /** A chain of nodes, one for each end of a call, keeps the number of edges linear. */
  private static void addTimeEdges(
      IndexedHistory history, BitSet effectiveCalls, DependencyGraph graph) {
    NavigableMap<Long, Integer> nodesByEndNanos = new TreeMap<>();
    effectiveCalls.stream()
        .forEach(
            call ->
                graph.addEdge(
                    call,
                    nodesByEndNanos.computeIfAbsent(
                        getEndNanos(history, call), _ -> graph.addNode())));
    int previousNode = -1;
    for (int node : nodesByEndNanos.values()) {
      graph.addEdge(previousNode, node);
      previousNode = node;
    }
    effectiveCalls.stream()
        .forEach(
            call -> {
              Map.Entry<Long, Integer> end =
                  nodesByEndNanos.lowerEntry(history.transactionCalls.get(call).startNanos());
              graph.addEdge(end == null ? -1 : end.getValue(), call);
            });
  }

  /** Returns a time on any client's clock by which the call has taken effect. */
  private static long getEndNanos(IndexedHistory history, int index) {
    TransactionCall call = history.transactionCalls.get(index);
    return call.outcome() == Outcome.OK
        ? call.endNanos() + history.clockErrorNanos
        : IndexedHistory.NEVER;
  }
}
