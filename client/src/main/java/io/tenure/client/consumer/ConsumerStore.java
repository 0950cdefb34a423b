package io.tenure.client.consumer;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockInfo;
import io.tenure.client.RefusedException;
import io.tenure.client.Scan;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.feed.ConsumerRegistration;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.Keys;
import io.tenure.protocol.feed.ConsumerRegistered;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys and locks of one consumer. Its name is their hash tag, so a transaction can fence a
 * cursor by a lock.
 */
final class ConsumerStore {
  private static final Logger LOG = LoggerFactory.getLogger(Consumers.class);
  private static final String CONSUMERS_PREFIX = Keys.INTERNAL_PREFIX + "consumer/";

  /**
   * Bounds a transaction's size: during a snapshot, a shard's cursor may hold 256 keys of 1 KiB.
   */
  private static final int SHARDS_PER_TRANSACTION = 13;

  final String name;
  final TenureClient client;
  final ClientEngine engine;
  private final String keyPrefix;
  private final ToLongFunction<Transaction> changeCommitter;

  ConsumerStore(TenureClient client, String name) {
    this(client, name, Transaction::commit);
  }

  ConsumerStore(TenureClient client, String name, ToLongFunction<Transaction> changeCommitter) {
    this.changeCommitter = changeCommitter;
    Keys.checkConsumerName("consumer name", name);
    this.client = client;
    this.engine = InternalWrites.getEngine(client);
    this.name = name;
    this.keyPrefix = Keys.getConsumerKeyPrefix(name);
  }

  static List<String> listNames(TenureClient client) {
    int nameOffset = CONSUMERS_PREFIX.length();
    return client.scan(CONSUMERS_PREFIX).stream()
        .map(KeyValue::key)
        .filter(key -> key.endsWith(Keys.CONSUMER_DEFINITION_SUFFIX))
        .map(key -> key.substring(nameOffset, key.indexOf('/', nameOffset)))
        .distinct()
        .sorted()
        .toList();
  }

  String getDefinitionKey() {
    return keyPrefix + Keys.CONSUMER_DEFINITION_SUFFIX;
  }

  String getInstanceLockName(long leaseId) {
    return keyPrefix + "/instance/" + leaseId;
  }

  /** Returns the name of both the lock and the cursor key of {@code shard}. */
  String getShardKey(int shard) {
    return keyPrefix + "/shard/" + shard;
  }

  CompletableFuture<Optional<ConsumerDefinition>> findDefinition() {
    return client
        .getAsync(getDefinitionKey())
        .thenApply(entry -> entry.map(ConsumerDefinition::decode));
  }

  /** Returns {@code fallback} if {@code reader} finds a definition or cursor that it cannot use. */
  <T> T readOrElse(Supplier<T> reader, T fallback) {
    try {
      return reader.get();
    } catch (IllegalArgumentException | RefusedException failure) {
      if (failure instanceof RefusedException refusal
          && refusal.getCode() != TenureException.Code.UNSUPPORTED_VERSION
          && refusal.getCode() != TenureException.Code.WRONG_CLUSTER) {
        throw refusal;
      }
      LOG.warn("Consumer {} is unreadable: {}", name, failure.getMessage());
      return fallback;
    }
  }

  ConsumerDefinition loadDefinition() {
    return Futures.await(findDefinition())
        .orElseThrow(
            () -> new ConditionFailedException("consumer %s does not exist".formatted(name)));
  }

  void checkCluster(ConsumerDefinition definition) {
    if (!definition.getClusterId().equals(client.getClusterId())) {
      throw new RefusedException(
          TenureException.Code.WRONG_CLUSTER,
          "consumer %s was restored from a backup, which has no feed history; delete it and start from a snapshot"
              .formatted(name));
    }
  }

  void checkStopped() {
    List<String> labels =
        selectInstances(Futures.await(listLocks())).stream().map(LockInfo::holder).toList();
    if (!labels.isEmpty()) {
      throw new LockHeldException(
          "consumer %s has the running instances %s; stop them first".formatted(name, labels));
    }
  }

  /** The new version of the definition refuses the commits of an instance that opened meanwhile. */
  void replaceStart(ConsumerDefinition definition, FeedCursor start) {
    if (!definition.registered()) {
      Futures.await(registerName());
    }
    Transaction transaction =
        client.transaction().ifVersion(getDefinitionKey(), definition.version());
    InternalWrites.addPut(
        transaction,
        getDefinitionKey(),
        ConsumerDefinition.encode(start, definition.createFeedOptions(start))
            .getBytes(StandardCharsets.UTF_8));
    addCursorDeletes(transaction);
    commitChange(transaction, definition.version());
  }

  /** Commits the replacement or deletion of the definition with {@code oldVersion}, or 0. */
  private void commitChange(Transaction transaction, long oldVersion) {
    // A repeated request gets an earlier attempt's index, and leaves the definition in use.
    if (changeCommitter.applyAsLong(transaction) > oldVersion && oldVersion != 0) {
      deleteOverlays(oldVersion);
    }
  }

  private void addCursorDeletes(Transaction transaction) {
    InternalWrites.addDelete(transaction, getApplicationCursorsKey());
    for (int index = 0; index < ConsumerDefinition.MAX_SHARDS; index++) {
      InternalWrites.addDelete(transaction, getShardKey(index));
    }
  }

  private String getApplicationCursorsKey() {
    return keyPrefix + "/application-cursors";
  }

  CompletableFuture<?> markApplicationCursors() {
    Transaction transaction = client.transaction();
    InternalWrites.addPut(transaction, getApplicationCursorsKey(), new byte[0]);
    return transaction.commitAsync();
  }

  boolean hasApplicationCursors(ConsumerDefinition definition) {
    return client.get(getApplicationCursorsKey()).map(KeyValue::version).orElse(0L)
        > definition.version();
  }

  /** Stores the last acknowledgement of an instance. The key ends with the lease. */
  void saveAcknowledgement(long leaseId, String value) {
    Transaction transaction = client.transaction();
    InternalWrites.addPut(
        transaction,
        getAcknowledgementKey(leaseId),
        value.getBytes(StandardCharsets.UTF_8),
        leaseId);
    transaction.commit();
  }

  String getAcknowledgementKey(long leaseId) {
    return getInstanceLockName(leaseId) + "/acknowledged";
  }

  /** Fails unless {@code definition} is still the stored one. */
  CompletableFuture<?> checkDefinition(ConsumerDefinition definition) {
    return findDefinition()
        .thenAccept(
            stored -> {
              if (stored.isEmpty() || stored.get().version() != definition.version()) {
                throw new ConditionFailedException(
                    "consumer %s was deleted, reset, or lost in a forced recovery, after this instance opened"
                        .formatted(name));
              }
            });
  }

  /** Records the name with the managers, who tell whether it may have been lost. */
  CompletableFuture<ConsumerRegistered> registerName() {
    return ConsumerRegistration.registerConsumer(engine, name, getPartition());
  }

  /**
   * Registers a consumer that release 0.1.0 created, once. The result never fails, so that the
   * consumer works while the managers are down. The next instance or listing tries again.
   */
  CompletableFuture<ConsumerDefinition> registerIfNeeded(ConsumerDefinition definition) {
    if (definition.registered()) {
      return CompletableFuture.completedFuture(definition);
    }
    String markerKey = keyPrefix + "/registered";
    Transaction marking = client.transaction();
    InternalWrites.addPut(marking, markerKey, new byte[0]);
    return client
        .getAsync(markerKey)
        .thenCompose(
            marker ->
                marker.isPresent()
                    ? CompletableFuture.completedFuture(0L)
                    : registerName().thenCompose(loss -> marking.commitAsync()))
        .handle((version, failure) -> definition);
  }

  /**
   * Call it after finding no definition, and before creating one. It fails if the consumer may have
   * been lost, and has not been deleted since. After a restore, a snapshot or a cursor skips
   * nothing.
   */
  CompletableFuture<?> checkNotLost(FeedOptions.Start start) {
    return registerName()
        .thenCompose(
            loss ->
                client
                    .getAsync(getTombstoneKey())
                    .thenAccept(
                        tombstone ->
                            checkLoss(loss, tombstone.map(KeyValue::version).orElse(0L), start)));
  }

  private void checkLoss(ConsumerRegistered loss, long deletionIndex, FeedOptions.Start start) {
    if (deletionIndex < loss.recoveryIndex()) {
      throw new RefusedException(
          TenureException.Code.CURSOR_EXPIRED,
          "consumer %s was lost in a forced recovery of partition %d; run 'tenure consumer delete %s' to let it start anew, from a snapshot if it has run before"
              .formatted(name, getPartition(), name));
    }
    if (deletionIndex < loss.restoreIndex()
        && start != FeedOptions.Start.SNAPSHOT
        && start != FeedOptions.Start.CURSOR) {
      throw new RefusedException(
          TenureException.Code.CURSOR_EXPIRED,
          "consumer %s is unknown since this cluster was restored from a backup or recovered by force, and would skip changes if it ran before that; start it from a snapshot, or run 'tenure consumer allow-new' once all earlier consumers run again"
              .formatted(name));
    }
  }

  private int getPartition() {
    return client.getPartition(getDefinitionKey());
  }

  private String getTombstoneKey() {
    return keyPrefix + "/deleted";
  }

  /** Stores a definition unless one exists. */
  CompletableFuture<?> createDefinition(String encodedDefinition) {
    Transaction transaction = client.transaction().ifAbsent(getDefinitionKey());
    InternalWrites.addPut(
        transaction, getDefinitionKey(), encodedDefinition.getBytes(StandardCharsets.UTF_8));
    return transaction
        .commitAsync()
        .exceptionallyCompose(
            failure ->
                Futures.unwrapFailure(failure) instanceof ConditionFailedException
                    ? CompletableFuture.completedFuture(0L) // Another instance has created it.
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns the held instance locks and shard locks by name. */
  CompletableFuture<Map<String, LockInfo>> listLocks() {
    return client
        .listLocksAsync(keyPrefix)
        .thenApply(locks -> locks.stream().collect(Collectors.toMap(LockInfo::name, lock -> lock)));
  }

  /** Returns the instance locks among {@code locks}, oldest first. */
  List<LockInfo> selectInstances(Map<String, LockInfo> locks) {
    return locks.values().stream()
        .filter(lock -> lock.name().equals(getInstanceLockName(lock.leaseId())))
        .sorted(Comparator.comparingLong(LockInfo::fencingToken))
        .toList();
  }

  /** The definition's version keeps the overlay from a later consumer of the same name. */
  private String getOverlayKey(long definitionVersion, int shard) {
    return getShardKey(shard) + "/overlay/" + definitionVersion;
  }

  /** Replaces the overlay of {@code shard}, on the conditions of {@link #saveCursors}. */
  CompletableFuture<?> saveOverlay(
      ConsumerDefinition definition, int shard, Lock lock, FeedCursor overlay) {
    Transaction transaction =
        client.transaction().ifVersion(getDefinitionKey(), definition.version()).fencedBy(lock);
    InternalWrites.addPut(
        transaction, getOverlayKey(definition.version(), shard), overlay.toBytes());
    return transaction.commitAsync();
  }

  CompletableFuture<StoredCursors> loadCursors(ConsumerDefinition definition) {
    return loadCursorsAfter(definition, 0);
  }

  /** Ignores the cursors and overlays that were written up to the log index {@code index}. */
  CompletableFuture<StoredCursors> loadCursorsAfter(ConsumerDefinition definition, long index) {
    return readValues(client.scan(keyPrefix + "/shard/"), index, new HashMap<>())
        .thenApply(valuesByKey -> decodeCursors(definition, valuesByKey));
  }

  private static CompletableFuture<Map<String, byte[]>> readValues(
      Scan scan, long afterIndex, Map<String, byte[]> valuesByKey) {
    return scan.nextPageAsync()
        .thenCompose(
            page -> {
              page.stream()
                  .filter(entry -> entry.version() > afterIndex)
                  .forEach(entry -> valuesByKey.put(entry.key(), entry.value()));
              return page.isEmpty()
                  ? CompletableFuture.completedFuture(valuesByKey)
                  : readValues(scan, afterIndex, valuesByKey);
            });
  }

  private StoredCursors decodeCursors(
      ConsumerDefinition definition, Map<String, byte[]> valuesByKey) {
    List<List<Integer>> shards = definition.computeShards();
    Map<Integer, FeedCursor> overlays = new TreeMap<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      byte[] value = valuesByKey.get(getOverlayKey(definition.version(), shard));
      if (value != null) {
        overlays.put(shard, FeedCursor.fromBytes(value));
      }
    }
    List<FeedCursor> shardCursors =
        IntStream.range(0, shards.size())
            .mapToObj(
                shard -> {
                  byte[] value = valuesByKey.get(getShardKey(shard));
                  return value == null
                      ? definition.start().selectPartitions(shards.get(shard))
                      : FeedCursor.fromBytes(value);
                })
            .toList();
    return new StoredCursors(shardCursors, overlays);
  }

  /**
   * Stores each cursor on condition that the lock of its shard is still held, and the consumer was
   * not deleted.
   */
  CompletableFuture<?> saveCursors(
      ConsumerDefinition definition, List<Map.Entry<Lock, FeedCursor>> cursors) {
    CompletableFuture<Long> saved = CompletableFuture.completedFuture(0L);
    for (int offset = 0; offset < cursors.size(); offset += SHARDS_PER_TRANSACTION) {
      Transaction transaction =
          client.transaction().ifVersion(getDefinitionKey(), definition.version());
      cursors.stream()
          .skip(offset)
          .limit(SHARDS_PER_TRANSACTION)
          .forEach(
              entry ->
                  InternalWrites.addPut(
                      transaction.fencedBy(entry.getKey()),
                      entry.getKey().name(),
                      entry.getValue().toBytes()));
      saved = saved.thenCompose(version -> transaction.commitAsync());
    }
    return saved;
  }

  /**
   * Deletes the consumer, even an unreadable one. Returns false if it neither existed nor can have
   * been lost.
   */
  boolean deleteKeys() {
    Optional<Long> version = client.get(getDefinitionKey()).map(KeyValue::version);
    checkStopped();
    ConsumerRegistered loss = Futures.await(registerName());
    boolean recovered = loss.recoveryIndex() > 0 || loss.restoreIndex() > 0;
    if (version.isEmpty() && !recovered) {
      return false;
    }
    Transaction transaction =
        client.transaction().ifVersion(getDefinitionKey(), version.orElse(0L));
    if (recovered) {
      InternalWrites.addPut(transaction, getTombstoneKey(), new byte[0]);
    }
    InternalWrites.addDelete(transaction, getDefinitionKey());
    addCursorDeletes(transaction);
    commitChange(transaction, version.orElse(0L));
    return true;
  }

  /** A failure is not thrown, because the change has committed, and nothing reads these keys. */
  private void deleteOverlays(long definitionVersion) {
    Transaction transaction = client.transaction();
    for (int shard = 0; shard < ConsumerDefinition.MAX_SHARDS; shard++) {
      InternalWrites.addDelete(transaction, getOverlayKey(definitionVersion, shard));
    }
    try {
      transaction.commit();
    } catch (TenureException failure) {
      LOG.warn("Unused cursors of consumer {} may remain: {}", name, failure.getMessage());
    }
  }
}
