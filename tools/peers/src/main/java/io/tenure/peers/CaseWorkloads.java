package io.tenure.peers;

import io.tenure.bench.workload.KeyspaceSpec;
import io.tenure.bench.workload.ValueSpec;
import io.tenure.bench.workload.Workload;
import io.tenure.bench.workload.WorkloadParser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Defines the load of each case. */
final class CaseWorkloads {
  static final int READER_COUNT = 60;

  /** Operations per second of {@code factory} at scale 1. */
  private static final double FACTORY_RATE = 350_000;

  /**
   * So many keys that a uniformly chosen one is new, with a probability above 99% for 20 M puts.
   */
  private static final int INSERT_KEY_COUNT = 2_000_000_000;

  private final CompareOptions options;
  private final int clientCount;
  private final int inFlightCount;

  CaseWorkloads(CompareOptions options, StoreSystem system) {
    this.options = options;
    this.clientCount = Objects.requireNonNullElse(options.clientCount, system.clientCount);
    this.inFlightCount = Objects.requireNonNullElse(options.inFlightCount, system.inFlightCount);
  }

  /** {@code rate} is the operations per second of an open-loop case; other cases ignore it. */
  Workload createWorkload(BenchmarkCase benchmarkCase, double rate) throws IOException {
    Workload workload =
        switch (benchmarkCase) {
          case PUT -> createKeyWorkload(createKeyspace(100));
          case MIXED, READERS -> createKeyWorkload(createKeyspace(30));
          case MIXED_P99, SECONDARY_PAUSED, PRIMARY_PAUSED, PRIMARY_KILLED ->
              createOpenLoopWorkload(rate);
          case SINGLE_PUT -> createSinglePutWorkload();
          case LOCKS -> createLockWorkload();
          case YCSB_A -> createKeyWorkload(createYcsbKeyspace(50));
          case YCSB_B -> createKeyWorkload(createYcsbKeyspace(5));
          case YCSB_C -> createKeyWorkload(createYcsbKeyspace(0));
          case INSERT -> createInsertWorkload();
          case FACTORY -> createFactoryWorkload(rate);
        };
    workload.name = benchmarkCase.toString();
    workload.warmup = Duration.ofSeconds(options.warmupSeconds);
    workload.duration = Duration.ofSeconds(options.durationSeconds);
    return workload;
  }

  private KeyspaceSpec createKeyspace(int putPercent) {
    KeyspaceSpec keyspace = new KeyspaceSpec();
    keyspace.name = "item";
    keyspace.keys = 100_000;
    keyspace.zipf = 0.99;
    keyspace.values.size = 512;
    keyspace.values.content = ValueSpec.Content.RANDOM;
    keyspace.inFlight = inFlightCount;
    keyspace.mix.put = putPercent;
    keyspace.mix.get = 100 - putPercent;
    return keyspace;
  }

  private KeyspaceSpec createYcsbKeyspace(int putPercent) {
    KeyspaceSpec keyspace = createKeyspace(putPercent);
    keyspace.name = "ycsb";
    keyspace.keys = 1_000_000;
    keyspace.maxKeySize = keyspace.minKeySize;
    keyspace.zipf = 1.1;
    keyspace.values.size = 64;
    return keyspace;
  }

  private Workload createKeyWorkload(KeyspaceSpec keyspace) {
    Workload workload = new Workload();
    workload.clients = clientCount;
    workload.keyspaces = List.of(keyspace);
    return workload;
  }

  private Workload createOpenLoopWorkload(double rate) {
    KeyspaceSpec keyspace = createKeyspace(30);
    keyspace.inFlight = 0;
    keyspace.rate = rate;
    return createKeyWorkload(keyspace);
  }

  private Workload createSinglePutWorkload() {
    KeyspaceSpec keyspace = createKeyspace(100);
    keyspace.inFlight = 1;
    Workload workload = createKeyWorkload(keyspace);
    workload.clients = 1;
    return workload;
  }

  private Workload createInsertWorkload() {
    KeyspaceSpec keyspace = createYcsbKeyspace(100);
    keyspace.name = "insert";
    keyspace.keys = INSERT_KEY_COUNT;
    keyspace.zipf = 0;
    return createKeyWorkload(keyspace);
  }

  private Workload createLockWorkload() {
    Workload workload = new Workload();
    workload.clients = clientCount;
    workload.jobs.inFlight = inFlightCount;
    return workload;
  }

  private Workload createFactoryWorkload(double rate) throws IOException {
    Workload workload = WorkloadParser.loadWorkload("factory");
    workload.scale = rate / FACTORY_RATE;
    workload.dataScale = options.dataScale;
    workload.clients = Objects.requireNonNullElse(options.clientCount, workload.clients);
    return workload;
  }
}
