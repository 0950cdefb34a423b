package io.tenure.verification.feed;

import io.tenure.client.ClientOptions;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.core.NodeSettings;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.ByteWriter;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Committed logs that a test writes directly, served by three {@link FakeNode}s to real clients
 * under the simulator.
 */
final class FakeCluster {
  final Simulation simulation;
  final UUID clusterId;
  final ClusterMap map;
  final List<FakeNode> nodes = new ArrayList<>();

  private final List<NavigableMap<Long, LogRecord>> logs = new ArrayList<>();
  private int clientCount;

  final NodeSettings nodeSettings = new NodeSettings();

  FakeCluster(long seed, int partitionCount) {
    this(
        seed,
        partitionCount,
        /* callerMemoryBytes= */ 768 << 20,
        /* diskBytesPerSecond= */ 1L << 30);
  }

  FakeCluster(long seed, int partitionCount, long callerMemoryBytes, long diskBytesPerSecond) {
    nodeSettings.rebuildBytesPerSecond = diskBytesPerSecond;
    nodeSettings.callerMemoryBytes = callerMemoryBytes;
    simulation = new Simulation(seed);
    clusterId = new UUID(1, seed);
    map = new ClusterMap(partitionCount);
    IntStream.range(0, 3).forEach(id -> nodes.add(new FakeNode(this, id)));
    IntStream.range(0, partitionCount).forEach(_ -> logs.add(new TreeMap<>()));
    map.applyUpdate(
        new MapUpdate(
            0,
            1,
            partitionCount,
            nodes.stream().map(FakeNode::getInfo).toList(),
            IntStream.range(0, partitionCount)
                .mapToObj(partition -> createConfig(partition, partition % 3, 0))
                .toList()));
    nodes.forEach(FakeNode::start);
  }

  private PartitionConfig createConfig(int partition, int primary, long baseIndex) {
    long epoch = map.getVersion() + 1;
    List<Member> members = nodes.stream().map(node -> node.getInfo().toMember()).toList();
    return new PartitionConfig(
        partition,
        epoch,
        epoch,
        members.get(primary),
        members,
        List.of(0, 1, 2),
        PartitionConfig.NO_NODE,
        false,
        baseIndex,
        false);
  }

  /** Acts like a forced recovery that loses the whole log. */
  void startNextGeneration(int partition) {
    map.applyUpdate(
        new MapUpdate(
            map.getVersion(),
            map.getVersion() + 1,
            map.getPartitionCount(),
            List.of(),
            List.of(
                createConfig(
                    partition,
                    partition % 3,
                    map.findConfig(partition).generationIndex()
                        + PartitionConfig.GENERATION_INDEX_COUNT))));
    logs.get(partition).clear();
    nodes.forEach(node -> node.resetLog(partition, getLastIndex(partition)));
  }

  TenureClient connectClient() {
    SimulatedProcess process =
        simulation.addMachine("client-" + clientCount++).startProcess("client");
    return await(
        Clients.connectAsync(
            process.getEventLoop(),
            process.getNetwork(),
            ClientOptions.endpoints("node-0:1,node-1:1,node-2:1")));
  }

  FeedConsumer startConsumer(FeedOptions options) {
    return new FeedConsumer(await(connectClient().openFeedAsync(options)));
  }

  <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(future::isDone, Duration.ofMinutes(2));
    return future.join();
  }

  void runForMillis(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  Effect createPut(String key, int valueBytes) {
    byte[] value = new byte[valueBytes];
    simulation.getRandom().nextBytes(value);
    return new Effect.Put(key.getBytes(StandardCharsets.UTF_8), value, 0, 0);
  }

  void commitPut(int partition, String key, int valueBytes) {
    commitRecord(partition, List.of(createPut(key, valueBytes)));
  }

  void commitRecord(int partition, List<Effect> effects) {
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(
        writer,
        LogRecord.Kind.EFFECTS,
        getLastIndex(partition) + 1,
        Math.max(1, getLastEpoch(partition)),
        0);
    new RecordBody.Expiry(0).encode(writer);
    effects.forEach(effect -> effect.encode(writer));
    appendRecord(partition, new LogRecord(writer.toByteArray()));
  }

  /** Acts like a promotion. One under R7 skips indexes. */
  void startEpoch(int partition, long primaryEpoch, long skippedCount) {
    long lastIndex = getLastIndex(partition);
    appendRecord(
        partition,
        LogRecord.createEpochStart(lastIndex, lastIndex + skippedCount + 1, primaryEpoch, 0));
  }

  /** Acts like old disks on every node, which end at {@code lastIndex}. */
  void rollBackLog(int partition, long lastIndex) {
    logs.get(partition).tailMap(lastIndex, false).clear();
    nodes.forEach(node -> node.rollBackLog(partition, lastIndex));
  }

  private void appendRecord(int partition, LogRecord record) {
    logs.get(partition).put(record.getIndex(), record);
    nodes.forEach(node -> node.applyRecords(partition));
  }

  long getLastIndex(int partition) {
    return logs.get(partition).isEmpty()
        ? map.findConfig(partition).generationIndex()
        : logs.get(partition).lastKey();
  }

  long getLastEpoch(int partition) {
    return logs.get(partition).isEmpty()
        ? 0
        : logs.get(partition).lastEntry().getValue().getPrimaryEpoch();
  }

  /** Returns the record that covers {@code index}. */
  LogRecord getRecord(int partition, long index) {
    return logs.get(partition).ceilingEntry(index).getValue();
  }

  long countRecords(int partition, long afterIndex, long toIndex) {
    return logs.get(partition).subMap(afterIndex, false, toIndex, true).size();
  }

  /**
   * Returns the positions of the committed changes that pass {@code filter}, by partition and then
   * in commit order.
   */
  List<String> getChangePositions(Predicate<Effect> filter) {
    List<String> positions = new ArrayList<>();
    for (int partition = 0; partition < logs.size(); partition++) {
      for (LogRecord record : logs.get(partition).values()) {
        EffectReader effects = RecordBody.openEffects(record);
        for (int ordinal = 0; effects.readNext(); ordinal++) {
          if (filter.test(effects.toEffect())) {
            positions.add(partition + "." + record.getIndex() + "." + ordinal);
          }
        }
      }
    }
    return positions;
  }

  /** Returns the partition's keys by replaying its log. */
  NavigableMap<String, ScanRow> getRows(int partition) {
    NavigableMap<String, ScanRow> rows = new TreeMap<>();
    replayLog(
        partition,
        (index, effect) -> {
          if (effect instanceof Effect.Put put) {
            rows.put(toText(put.key()), new ScanRow(put.key(), put.value(), index, 0, 0));
          } else if (effect instanceof Effect.KeyRemoval) {
            rows.remove(toText(effect.key()));
          }
        });
    return rows;
  }

  NavigableMap<String, LockStatus> getLocks(int partition) {
    NavigableMap<String, LockStatus> locks = new TreeMap<>();
    replayLog(
        partition,
        (index, effect) -> {
          if (effect.kind() == EffectKind.LOCK_GRANT) {
            locks.put(
                toText(effect.key()),
                new LockStatus(effect.key(), "", index, effect.leaseId(), 1, 0));
          } else if (effect instanceof Effect.LockChange) {
            locks.remove(toText(effect.key()));
          }
        });
    return locks;
  }

  private void replayLog(int partition, BiConsumer<Long, Effect> visitor) {
    for (LogRecord record : logs.get(partition).values()) {
      for (EffectReader effects = RecordBody.openEffects(record); effects.readNext(); ) {
        visitor.accept(record.getIndex(), effects.toEffect());
      }
    }
  }

  static String toText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
