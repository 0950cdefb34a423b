package io.tenure.client.consumer;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedCursor;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockInfo;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.protocol.Keys;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The keys and locks of one consumer. Its name is their hash tag, so a transaction can fence a
 * cursor by a lock.
 */
final class ConsumerStore {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,128}");
  private static final String CONSUMERS_PREFIX = Keys.INTERNAL_PREFIX + "consumer/";
  private static final String DEFINITION_SUFFIX = "/definition";

  /**
   * Bounds a transaction's size: during a snapshot, a shard's cursor may hold 256 keys of 1 KiB.
   */
  private static final int SHARDS_PER_TRANSACTION = 13;

  final String name;
  private final TenureClient client;
  private final String keyPrefix;

  ConsumerStore(TenureClient client, String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "consumer name is %s; it must have 1 to 128 ASCII letters, digits, '.', '_' or '-'"
              .formatted(Keys.formatKey(name.getBytes(StandardCharsets.UTF_8))));
    }
    this.client = client;
    this.name = name;
    this.keyPrefix = Keys.getConsumerPrefix(name) + "{" + name + "}";
  }

  static List<String> listNames(TenureClient client) {
    int nameOffset = CONSUMERS_PREFIX.length();
    return client.scan(CONSUMERS_PREFIX).stream()
        .map(KeyValue::key)
        .filter(key -> key.endsWith(DEFINITION_SUFFIX))
        .map(key -> key.substring(nameOffset, key.indexOf('/', nameOffset)))
        .sorted()
        .toList();
  }

  String getDefinitionKey() {
    return keyPrefix + DEFINITION_SUFFIX;
  }

  String getInstanceLockName(long leaseId) {
    return keyPrefix + "/instance/" + leaseId;
  }

  /** Returns the name of both the lock and the cursor key of {@code shard}. */
  String getShardKey(int shard) {
    return keyPrefix + "/shard/" + shard;
  }

  Optional<ConsumerDefinition> findDefinition() {
    return client.get(getDefinitionKey()).map(ConsumerDefinition::decode);
  }

  /** Stores a definition unless one exists. */
  void createDefinition(String encodedDefinition) {
    Transaction transaction = client.transaction().ifAbsent(getDefinitionKey());
    InternalWrites.addPut(
        transaction, getDefinitionKey(), encodedDefinition.getBytes(StandardCharsets.UTF_8));
    try {
      transaction.commit();
    } catch (ConditionFailedException exception) {
      // Another instance has created the consumer.
    }
  }

  /** Returns the held instance locks and shard locks by name. */
  Map<String, LockInfo> listLocks() {
    return client.listLocks(keyPrefix).stream()
        .collect(Collectors.toMap(LockInfo::name, lock -> lock));
  }

  /** Returns the instance locks among {@code locks}, oldest first. */
  List<LockInfo> selectInstances(Map<String, LockInfo> locks) {
    return locks.values().stream()
        .filter(lock -> lock.name().equals(getInstanceLockName(lock.leaseId())))
        .sorted(Comparator.comparingLong(LockInfo::fencingToken))
        .toList();
  }

  /** Returns the committed cursor of each shard. */
  List<FeedCursor> loadCursors(ConsumerDefinition definition) {
    Map<String, byte[]> valuesByKey =
        client.scan(keyPrefix + "/shard/").stream()
            .collect(Collectors.toMap(KeyValue::key, KeyValue::value));
    List<List<Integer>> shards = definition.computeShards();
    return IntStream.range(0, shards.size())
        .mapToObj(
            shard -> {
              byte[] value = valuesByKey.get(getShardKey(shard));
              return value == null
                  ? definition.start().selectPartitions(shards.get(shard))
                  : FeedCursor.fromBytes(value);
            })
        .toList();
  }

  /**
   * Stores each cursor on condition that the lock of its shard is still held.
   *
   * @throws ConditionFailedException if the consumer was deleted
   */
  void saveCursors(ConsumerDefinition definition, List<Map.Entry<Lock, FeedCursor>> cursors) {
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
      transaction.commit();
    }
  }

  void deleteKeys(ConsumerDefinition definition) {
    Transaction transaction =
        client.transaction().ifVersion(getDefinitionKey(), definition.version());
    InternalWrites.addDelete(transaction, getDefinitionKey());
    for (int shard = 0; shard < ConsumerDefinition.MAX_SHARDS; shard++) {
      InternalWrites.addDelete(transaction, getShardKey(shard));
    }
    transaction.commit();
  }
}
