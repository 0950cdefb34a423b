package io.tenure.client;

import io.tenure.client.internal.support.Operations;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Linearizable calls on keys. Keys are text, ordered by their UTF-8 bytes. A key's version is the
 * log index of its last write.
 */
public interface KeyOperations {
  Optional<KeyValue> get(String key);

  CompletableFuture<Optional<KeyValue>> getAsync(String key);

  /** Stores {@code value} and returns the new version. */
  default long put(String key, byte[] value) {
    return put(key, value, PutOptions.defaults());
  }

  /** Stores {@code value} as UTF-8 and returns the new version. */
  default long put(String key, String value) {
    return put(key, value, PutOptions.defaults());
  }

  default long put(String key, String value, PutOptions options) {
    return put(key, Operations.encodeText("value", value), options);
  }

  /**
   * Stores {@code value} and returns the new version.
   *
   * @throws ConditionFailedException if the key's version is not the expected one
   * @throws StaleTokenException if the fence's grant is not current
   * @throws LeaseNotFoundException if the lease has ended
   */
  long put(String key, byte[] value, PutOptions options);

  default CompletableFuture<Long> putAsync(String key, byte[] value) {
    return putAsync(key, value, PutOptions.defaults());
  }

  default CompletableFuture<Long> putAsync(String key, String value) {
    return putAsync(key, value, PutOptions.defaults());
  }

  default CompletableFuture<Long> putAsync(String key, String value, PutOptions options) {
    return putAsync(key, Operations.encodeText("value", value), options);
  }

  CompletableFuture<Long> putAsync(String key, byte[] value, PutOptions options);

  default DeleteResult delete(String key) {
    return delete(key, DeleteOptions.defaults());
  }

  /**
   * Deletes the key if it exists.
   *
   * @throws ConditionFailedException if the key's version is not the expected one
   * @throws StaleTokenException if the fence's grant is not current
   */
  DeleteResult delete(String key, DeleteOptions options);

  default CompletableFuture<DeleteResult> deleteAsync(String key) {
    return deleteAsync(key, DeleteOptions.defaults());
  }

  CompletableFuture<DeleteResult> deleteAsync(String key, DeleteOptions options);

  /**
   * Atomically adds {@code delta} to a value in decimal text. An absent key counts as 0. The key
   * keeps its TTL or lease. To fence an increment, use {@link Transaction#increment}.
   *
   * @throws ConditionFailedException if the value or the sum is not a 64-bit integer
   */
  default IncrementResult increment(String key, long delta) {
    return increment(key, delta, Bounds.NONE);
  }

  /**
   * Like {@link #increment(String, long)}.
   *
   * @throws ConditionFailedException also if the sum is outside {@code bounds}
   */
  IncrementResult increment(String key, long delta, Bounds bounds);

  default CompletableFuture<IncrementResult> incrementAsync(String key, long delta) {
    return incrementAsync(key, delta, Bounds.NONE);
  }

  CompletableFuture<IncrementResult> incrementAsync(String key, long delta, Bounds bounds);

  /**
   * Reads any number of keys, each at its own instant. The map has the keys that exist, in the
   * order of {@code keys}.
   */
  Map<String, KeyValue> getAll(Collection<String> keys);

  CompletableFuture<Map<String, KeyValue>> getAllAsync(Collection<String> keys);

  /**
   * Like {@link #getAll}, but reads all keys at one instant. It takes up to 128 keys of any
   * partitions, whose values may have 4 MiB together.
   */
  Map<String, KeyValue> getAllAtomically(Collection<String> keys);

  CompletableFuture<Map<String, KeyValue>> getAllAtomicallyAsync(Collection<String> keys);

  /**
   * Stores any number of values, each in its own write, and returns their versions. Use a {@link
   * Transaction} for atomicity.
   *
   * @throws BatchException if a write fails
   */
  Map<String, Long> putAll(Map<String, byte[]> values);

  CompletableFuture<Map<String, Long>> putAllAsync(Map<String, byte[]> values);

  /**
   * Deletes any number of keys, each in its own write.
   *
   * @throws BatchException if a write fails
   */
  Map<String, DeleteResult> deleteAll(Collection<String> keys);

  CompletableFuture<Map<String, DeleteResult>> deleteAllAsync(Collection<String> keys);

  /**
   * Deletes every key with the non-empty {@code prefix} that exists throughout the call, each in
   * its own write, and returns their number. After a failure, repeat the call.
   */
  long deletePrefix(String prefix);

  CompletableFuture<Long> deletePrefixAsync(String prefix);

  default Scan scan(String prefix) {
    return scan(prefix, ScanOptions.defaults());
  }

  /**
   * Returns a lazy scan of the keys that start with {@code prefix}. It reads one partition if the
   * prefix has a complete hash tag, otherwise all.
   */
  Scan scan(String prefix, ScanOptions options);
}
