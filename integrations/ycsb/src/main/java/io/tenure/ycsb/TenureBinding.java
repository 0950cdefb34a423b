package io.tenure.ycsb;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.KeyValue;
import io.tenure.client.PutOptions;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Vector;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * Stores a YCSB record as one value under the key {@code TABLE/KEY}. YCSB's threads share one
 * pipelined client.
 */
public final class TenureBinding extends DB {
  private static @Nullable TenureClient sharedClient;
  private static int referenceCount;

  private @Nullable TenureClient client;

  @Override
  public void init() throws DBException {
    try {
      client = acquireClient(getProperties().getProperty("tenure.endpoints", "127.0.0.1:7400"));
    } catch (TenureException | IllegalArgumentException exception) {
      throw new DBException(
          "cannot connect to tenure.endpoints: " + exception.getMessage(), exception);
    }
  }

  @Override
  public void cleanup() {
    if (client != null) {
      client = null;
      releaseClient();
    }
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    return runOperation(
        tenure -> {
          Optional<KeyValue> entry = tenure.get(toKey(table, key));
          entry.ifPresent(found -> result.putAll(selectFields(found, fields)));
          return entry.isPresent();
        });
  }

  @Override
  @SuppressWarnings({"JdkObsolete", "NonApiType"}) // YCSB defines the parameter types.
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return runOperation(
        tenure -> {
          String firstKey = toKey(table, startKey);
          Stream.concat(
                  tenure.get(firstKey).stream(),
                  tenure
                      .scan(
                          toKey(table, ""),
                          ScanOptions.defaults().startAfter(firstKey).limit(recordCount))
                      .stream())
              .limit(recordCount)
              .forEach(entry -> result.add(new HashMap<>(selectFields(entry, fields))));
          return true;
        });
  }

  /**
   * Merges {@code values} into the record by compare-and-set, so that concurrent updates of other
   * fields are kept.
   */
  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    Map<String, byte[]> newFields = copyFields(values);
    return runOperation(
        tenure -> {
          while (true) {
            KeyValue entry = tenure.get(toKey(table, key)).orElse(null);
            if (entry == null) {
              return false;
            }
            Map<String, byte[]> fields = decodeFields(entry.value());
            fields.putAll(newFields);
            try {
              tenure.put(
                  entry.key(),
                  encodeFields(fields),
                  PutOptions.defaults().ifVersion(entry.version()));
              return true;
            } catch (ConditionFailedException exception) {
              // Merge into the concurrent write.
            }
          }
        });
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return runOperation(
        tenure -> {
          tenure.put(toKey(table, key), encodeFields(copyFields(values)));
          return true;
        });
  }

  @Override
  public Status delete(String table, String key) {
    return runOperation(tenure -> tenure.delete(toKey(table, key)).existed());
  }

  private static synchronized TenureClient acquireClient(String endpoints) {
    if (sharedClient == null) {
      sharedClient = TenureClient.connect(endpoints);
    }
    referenceCount++;
    return sharedClient;
  }

  private static synchronized void releaseClient() {
    if (--referenceCount == 0 && sharedClient != null) {
      sharedClient.close();
      sharedClient = null;
    }
  }

  /** {@code operation} returns whether the record was found. */
  private Status runOperation(Predicate<TenureClient> operation) {
    try {
      return operation.test(Objects.requireNonNull(client, "init was not called"))
          ? Status.OK
          : Status.NOT_FOUND;
    } catch (TenureException exception) {
      // YCSB counts equal statuses together, so the description must not vary.
      return new Status(exception.getCode().name(), "The Tenure call failed.");
    }
  }

  private static String toKey(String table, String key) {
    return table + "/" + key;
  }

  private static Map<String, byte[]> copyFields(Map<String, ByteIterator> values) {
    Map<String, byte[]> fields = new HashMap<>();
    values.forEach((name, value) -> fields.put(name, value.toArray()));
    return fields;
  }

  /** A null {@code names} selects all fields. */
  private static Map<String, ByteIterator> selectFields(
      KeyValue entry, @Nullable Set<String> names) {
    Map<String, ByteIterator> selected = new HashMap<>();
    decodeFields(entry.value())
        .forEach(
            (name, value) -> {
              if (names == null || names.contains(name)) {
                selected.put(name, new ByteArrayByteIterator(value));
              }
            });
    return selected;
  }

  private static byte[] encodeFields(Map<String, byte[]> fields) {
    ByteWriter writer = new ByteWriter();
    fields.forEach(
        (name, value) -> {
          writer.writeString(name);
          writer.writeBytes(value);
        });
    return writer.toByteArray();
  }

  private static Map<String, byte[]> decodeFields(byte[] value) {
    Map<String, byte[]> fields = new HashMap<>();
    ByteReader reader = new ByteReader(value, 0, value.length);
    while (reader.getRemaining() > 0) {
      fields.put(reader.readString(), reader.readBytes());
    }
    return fields;
  }
}
