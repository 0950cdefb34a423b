package io.tenure.client.consumer;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockInfo;
import io.tenure.client.RefusedException;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.client.internal.support.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins, inspects and deletes named consumers: feed readers whose cursor is stored in Tenure, and
 * whose instances share the partitions.
 */
public final class Consumers {
  /** A position takes about 300 bytes while its lag is measured. */
  private static final int MAX_BATCH_POSITIONS = 1 << 16;

  private static final long REGISTRATION_TIMEOUT_SECONDS = 2;

  private final TenureClient client;
  private final ToLongFunction<Transaction> changeCommitter;

  /** {@code definition} is null if the consumer is unreadable. */
  private record StoredConsumer(
      ConsumerStore store, @Nullable ConsumerDefinition definition, FeedCursor cursor) {}

  public Consumers(TenureClient client) {
    this(client, Transaction::commit);
  }

  /**
   * For a server that acts for remote callers. {@code changeCommitter} commits the one transaction
   * that decides a reset, skip or deletion, and returns its version.
   */
  public Consumers(TenureClient client, ToLongFunction<Transaction> changeCommitter) {
    this.client = client;
    this.changeCommitter = changeCommitter;
  }

  /**
   * Returns a new instance of the consumer {@code name}, which is created if it does not exist. The
   * instance gets partitions once it polls.
   *
   * @throws IllegalArgumentException if the consumer exists with another filter
   * @throws RefusedException with {@code CURSOR_EXPIRED} if a forced recovery or a restore may have
   *     lost the consumer, until {@link #deleteConsumer}
   */
  public FeedConsumer openInstance(String name, ConsumerOptions options) {
    return Futures.await(openInstanceAsync(name, options));
  }

  public CompletableFuture<FeedConsumer> openInstanceAsync(String name, ConsumerOptions options) {
    ConsumerStore store = new ConsumerStore(client, name);
    return findOrCreateDefinition(store, options.feed)
        .thenCompose(definition -> createInstance(store, definition, options))
        .thenCompose(
            instance ->
                options.shardListener == null
                    ? CompletableFuture.completedFuture(instance)
                    : store.markApplicationCursors().thenApply(marked -> instance));
  }

  private CompletableFuture<ConsumerDefinition> findOrCreateDefinition(
      ConsumerStore store, FeedOptions feed) {
    return store
        .findDefinition()
        .thenCompose(
            stored ->
                stored.isPresent()
                    ? store.registerIfNeeded(stored.get())
                    : store
                        .checkNotLost(feed.getStart())
                        .thenCompose(checked -> resolveStart(feed))
                        .thenCompose(
                            start -> store.createDefinition(ConsumerDefinition.encode(start, feed)))
                        .thenCompose(created -> findOrCreateDefinition(store, feed)));
  }

  private CompletableFuture<FeedConsumer> createInstance(
      ConsumerStore store, ConsumerDefinition definition, ConsumerOptions options) {
    String name = store.name;
    FeedOptions feed = options.feed;
    store.checkCluster(definition);
    List<Integer> partitions =
        feed.getPartitions().isEmpty()
            ? feed.getCursor()
                .map(FeedCursor::partitions)
                .orElseGet(() -> IntStream.range(0, client.getPartitionCount()).boxed().toList())
            : List.copyOf(new TreeSet<>(feed.getPartitions()));
    checkFilter(
        name,
        "prefix",
        String.join("' or '", feed.getPrefixes()),
        String.join("' or '", definition.prefixes()));
    checkFilter(name, "prefix count", feed.getPrefixes().size(), definition.prefixes().size());
    checkFilter(name, "kinds", feed.getKinds(), definition.kinds());
    checkFilter(name, "partition count", partitions.size(), definition.start().partitions().size());
    checkFilter(name, "partitions", partitions, definition.start().partitions());
    CompletableFuture<Optional<FeedCursor>> target =
        feed.isUntilCaughtUp()
            ? resolveStart(
                    FeedOptions.fromLatest().prefixes(feed.getPrefixes()).partitions(partitions))
                .thenApply(Optional::of)
            : CompletableFuture.completedFuture(Optional.empty());
    return target.thenApply(
        cursor ->
            new FeedConsumer(
                store,
                new ConsumerInstance(store, definition, options, cursor.orElse(null)),
                options));
  }

  /** Returns every consumer in order of name. It scans all partitions, so all must be available. */
  public List<ConsumerStatus> listStatuses() {
    List<ConsumerStatus> statuses = new ArrayList<>();
    forEachStatus(statuses::add);
    return statuses;
  }

  /** Like {@link #listStatuses}, in memory that does not grow with the consumers' cursors. */
  public void forEachStatus(Consumer<ConsumerStatus> action) {
    streamBatches(ConsumerStore.listNames(client))
        .forEach(batch -> loadStatuses(batch).forEach(action));
  }

  /**
   * Returns the warnings of {@link #listStatuses}. It measures only one cursor of many if that
   * rules them out.
   */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    streamBatches(ConsumerStore.listNames(client))
        .filter(this::mayHaveWarning)
        .forEach(
            batch ->
                loadStatuses(batch)
                    .forEach(status -> status.findWarning().ifPresent(warnings::add)));
    return warnings;
  }

  private boolean mayHaveWarning(List<StoredConsumer> consumers) {
    if (consumers.size() <= 1 || !consumers.stream().allMatch(this::isMeasurable)) {
      return true;
    }
    FeedCursor lowerBound =
        PositionCursor.computeLowerBound(consumers.stream().map(StoredConsumer::cursor).toList());
    FeedLag lag = client.measureLag(List.of(lowerBound)).get(0);
    return ConsumerStatus.needsWarning(lag);
  }

  /** Loads each batch when the stream reaches it. */
  private Stream<List<StoredConsumer>> streamBatches(List<String> names) {
    int batchSize = MAX_BATCH_POSITIONS / client.getPartitionCount();
    return IntStream.iterate(0, offset -> offset < names.size(), offset -> offset + batchSize)
        .mapToObj(
            offset ->
                loadConsumers(names.subList(offset, Math.min(names.size(), offset + batchSize))));
  }

  /** Returns an empty result if the consumer does not exist. */
  public Optional<ConsumerStatus> findStatus(String name) {
    return loadStatuses(loadConsumers(List.of(name))).stream().findFirst();
  }

  /**
   * Deletes the consumer with its cursor, and returns whether it existed or a forced recovery or a
   * restore may have lost it.
   *
   * @throws LockHeldException if an instance is running
   */
  public boolean deleteConsumer(String name) {
    return new ConsumerStore(client, name, changeCommitter).deleteKeys();
  }

  /**
   * Moves a stopped consumer to the start of {@code start}. The consumer keeps its filter.
   *
   * @throws ConditionFailedException if the consumer does not exist
   * @throws LockHeldException if an instance is running
   */
  public void resetConsumer(String name, FeedOptions start) {
    new ConsumerRepositioner(new ConsumerStore(client, name, changeCommitter)).resetCursor(start);
  }

  /**
   * Moves a stopped consumer past one change.
   *
   * @throws ConditionFailedException unless it is the consumer's next change in its partition
   * @throws LockHeldException if an instance is running
   */
  public void skipChange(String name, String changeId) {
    new ConsumerRepositioner(new ConsumerStore(client, name, changeCommitter)).skipChange(changeId);
  }

  /**
   * Acknowledges one of an instance's {@link Receipts}, with a {@code reply} that may be empty.
   *
   * @throws LeaseNotFoundException if that instance has lost its partitions
   */
  public void acknowledgeReceipt(String name, String receipt, String reply) {
    if (!receipt.matches("[1-9][0-9]{0,18}-[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "receipt is '%.100s'; expected that of a batch, such as 49206-3".formatted(receipt));
    }
    String[] fields = receipt.split("-", 2);
    new ConsumerStore(client, name)
        .saveAcknowledgement(
            Long.parseLong(fields[0]), Receipts.encodeReply(Long.parseLong(fields[1]), reply));
  }

  /**
   * Returns the owner and the lag of each shard.
   *
   * @throws ConditionFailedException if the consumer does not exist
   */
  public List<ShardStatus> listShards(String name) {
    ConsumerStore store = new ConsumerStore(client, name);
    ConsumerDefinition definition = store.loadDefinition();
    StoredCursors stored = Futures.await(store.loadCursors(definition));
    List<FeedCursor> cursors =
        IntStream.range(0, stored.shardCursors().size()).mapToObj(stored::computeCursor).toList();
    List<FeedLag> lags = client.measureLag(cursors);
    Map<String, LockInfo> locks = Futures.await(store.listLocks());
    // Only an instance's own lock has its label. Its shards' locks share that lock's lease.
    Map<Long, String> labelsByLeaseId =
        store.selectInstances(locks).stream()
            .collect(Collectors.toMap(LockInfo::leaseId, LockInfo::holder));
    return IntStream.range(0, cursors.size())
        .mapToObj(
            shard ->
                new ShardStatus(
                    shard,
                    cursors.get(shard).partitions(),
                    Optional.ofNullable(locks.get(store.getShardKey(shard)))
                        .map(lock -> labelsByLeaseId.getOrDefault(lock.leaseId(), lock.holder())),
                    lags.get(shard)))
        .toList();
  }

  /**
   * Returns, by name, what a backup keeps of each consumer: its filter, and one position that
   * identifies this cluster. It omits an unreadable definition, so a restored cluster treats that
   * consumer as unknown.
   */
  public Map<String, String> exportDefinitions() {
    Map<String, String> definitionsByName = new TreeMap<>();
    for (String name : ConsumerStore.listNames(client)) {
      ConsumerStore store = new ConsumerStore(client, name);
      store
          .readOrElse(
              () -> Futures.await(store.findDefinition()).map(Consumers::encodeForBackup),
              Optional.<String>empty())
          .ifPresent(definition -> definitionsByName.put(name, definition));
    }
    return definitionsByName;
  }

  private static String encodeForBackup(ConsumerDefinition definition) {
    FeedCursor start =
        definition.start().selectPartitions(definition.start().partitions().subList(0, 1));
    return ConsumerDefinition.encode(start, definition.createFeedOptions(start));
  }

  /**
   * Creates the consumers of another cluster's {@link #exportDefinitions}, so that their instances
   * are refused instead of silently starting anew.
   */
  public void importDefinitions(Map<String, String> definitionsByName) {
    definitionsByName.forEach(
        (name, definition) ->
            Futures.await(new ConsumerStore(client, name).createDefinition(definition)));
  }

  private boolean isFromAnotherCluster(ConsumerDefinition definition) {
    return !definition.getClusterId().equals(client.getClusterId());
  }

  private CompletableFuture<FeedCursor> resolveStart(FeedOptions options) {
    return client
        .openFeedAsync(options)
        .thenApply(
            reader -> {
              try (reader) {
                return reader.cursor();
              }
            });
  }

  /**
   * An instance with a narrower filter would move the shared cursor past changes that the others
   * need.
   */
  private static void checkFilter(String name, String parameter, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new IllegalArgumentException(
          "consumer %s has %s '%s', not '%s'; pass the same filter or use another name"
              .formatted(name, parameter, expected, actual));
    }
  }

  private List<StoredConsumer> loadConsumers(List<String> names) {
    List<StoredConsumer> consumers = new ArrayList<>();
    FeedCursor placeholder =
        PositionCursor.createPlaceholder(client.getClusterId(), client.getPartitionCount());
    for (String name : names) {
      ConsumerStore store = new ConsumerStore(client, name);
      store
          .readOrElse(
              () ->
                  Futures.await(store.findDefinition())
                      .map(definition -> loadConsumer(store, definition)),
              Optional.of(new StoredConsumer(store, null, placeholder)))
          .ifPresent(consumers::add);
    }
    registerConsumers(consumers);
    return consumers;
  }

  /**
   * Otherwise a forced recovery could lose, unnoticed, one that has not opened since an upgrade.
   */
  private void registerConsumers(List<StoredConsumer> consumers) {
    CompletableFuture<?>[] registrations =
        consumers.stream()
            .filter(this::isMeasurable)
            .map(
                consumer ->
                    consumer.store.registerIfNeeded(Objects.requireNonNull(consumer.definition)))
            .toArray(CompletableFuture[]::new);
    CompletableFuture<Boolean> registered =
        CompletableFuture.allOf(registrations).thenApply(unused -> true);
    if (!registered.isDone()) {
      Futures.await(
          registered.completeOnTimeout(false, REGISTRATION_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
  }

  private StoredConsumer loadConsumer(ConsumerStore store, ConsumerDefinition definition) {
    FeedCursor cursor = Futures.await(store.loadCursors(definition)).computeMergedCursor();
    if (!isFromAnotherCluster(definition)) {
      PositionCursor.of(cursor).checkCluster(store.engine);
    }
    return new StoredConsumer(store, definition, cursor);
  }

  private boolean isMeasurable(StoredConsumer consumer) {
    return consumer.definition != null && !isFromAnotherCluster(consumer.definition);
  }

  private List<ConsumerStatus> loadStatuses(List<StoredConsumer> consumers) {
    Iterator<FeedLag> lags =
        client
            .measureLag(
                consumers.stream().filter(this::isMeasurable).map(StoredConsumer::cursor).toList())
            .iterator();
    List<ConsumerStatus> statuses = new ArrayList<>();
    for (StoredConsumer consumer : consumers) {
      ConsumerDefinition definition = consumer.definition;
      FeedLag lag =
          isMeasurable(consumer)
              ? lags.next()
              : new FeedLag(0, Duration.ZERO, Duration.ZERO, client.getPartitionCount(), 0);
      statuses.add(
          definition == null
              ? new ConsumerStatus(
                  consumer.store.name, "", Set.of(), List.of(), consumer.cursor, lag)
              : new ConsumerStatus(
                  consumer.store.name,
                  String.join(",", definition.prefixes()),
                  definition.kinds(),
                  loadInstances(consumer.store, definition),
                  consumer.cursor,
                  lag));
    }
    return statuses;
  }

  private static List<ConsumerStatus.Instance> loadInstances(
      ConsumerStore store, ConsumerDefinition definition) {
    Map<String, LockInfo> locks = Futures.await(store.listLocks());
    List<List<Integer>> shards = definition.computeShards();
    Map<Long, Set<Integer>> partitionsByLeaseId = new HashMap<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      LockInfo lock = locks.get(store.getShardKey(shard));
      if (lock != null) {
        partitionsByLeaseId
            .computeIfAbsent(lock.leaseId(), leaseId -> new TreeSet<>())
            .addAll(shards.get(shard));
      }
    }
    return store.selectInstances(locks).stream()
        .map(
            lock ->
                new ConsumerStatus.Instance(
                    lock.holder(),
                    lock.leaseId(),
                    List.copyOf(partitionsByLeaseId.getOrDefault(lock.leaseId(), Set.of()))))
        .toList();
  }
}
