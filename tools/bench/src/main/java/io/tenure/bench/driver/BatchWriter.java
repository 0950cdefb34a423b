package io.tenure.bench.driver;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Writes several keys of one partition in one request. */
public interface BatchWriter {
  int getPartition(String key);

  CompletableFuture<Reply> putAll(Map<String, byte[]> valuesByKey);
}
