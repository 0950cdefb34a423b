package io.tenure.verification.simulator.workload;

import io.tenure.client.DeleteOptions;
import io.tenure.client.KeyValue;
import io.tenure.client.PutOptions;
import io.tenure.client.Scan;
import io.tenure.client.ScanOptions;
import io.tenure.client.Transaction;
import io.tenure.verification.simulator.SimulatedClient;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads, writes, conditional writes, TTLs, transactions and scans. */
final class KeyActor extends Actor {
  KeyActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  /** Issues a few calls at once, so that requests are pipelined and batched. */
  @Override
  CompletableFuture<?> runStep() {
    return CompletableFuture.allOf(
        Stream.generate(() -> ignoreFailure(startCall()))
            .limit(choices.drawBoolean(0.15) ? choices.drawInt(2, 6) : 1)
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> startCall() {
    String key = context.drawNamespace().drawKey();
    return switch (choices.drawInt(0, 15)) {
      case 0, 1, 2, 3 -> putKey(key, PutOptions.defaults());
      case 4, 5 ->
          readKey(key)
              .thenCompose(
                  entry -> putKey(key, PutOptions.defaults().ifVersion(getVersion(entry))));
      case 6 -> deleteKey(key, DeleteOptions.defaults());
      case 7 ->
          putKey(context.mixed.drawKey(), PutOptions.defaults().ttl(choices.drawMillis(5, 2_000)));
      case 8 -> runTransaction();
      case 9 -> scanPartition();
      default -> readKey(key);
    };
  }

  private CompletableFuture<?> runTransaction() {
    String readKey = context.mixed.drawKey();
    String otherKey = context.mixed.drawColocatedKey(readKey);
    return readKey(readKey)
        .thenCompose(
            entry -> {
              byte[] value = context.createValue();
              Transaction transaction =
                  recordingClient
                      .createTransaction()
                      .ifVersion(readKey, getVersion(entry))
                      .put(readKey, value);
              if (otherKey.equals(readKey)) {
                return trackWrite(readKey, value, transaction.commitAsync());
              }
              if (choices.drawBoolean(0.3)) {
                return trackWrite(readKey, value, transaction.delete(otherKey).commitAsync());
              }
              byte[] otherValue = context.createValue();
              return trackWrite(
                  readKey,
                  value,
                  context.writes.checkWrite(
                      otherValue, transaction.put(otherKey, otherValue).commitAsync()));
            });
  }

  private CompletableFuture<?> scanPartition() {
    KeyNamespace namespace = context.drawNamespace();
    int partition = choices.drawInt(0, client.getPartitionCount() - 1);
    Map<String, Consumer<Optional<KeyValue>>> checksByKey = new TreeMap<>();
    namespace.getKeys(partition).forEach(key -> checksByKey.put(key, context.reads.beginRead(key)));
    return checkPages(
        client.scan(
            namespace.getPrefix(partition), ScanOptions.defaults().pageSize(choices.drawInt(2, 8))),
        checksByKey);
  }

  private CompletableFuture<Boolean> checkPages(
      Scan scan, Map<String, Consumer<Optional<KeyValue>>> checksByKey) {
    return scan.nextPageAsync()
        .thenCompose(
            page -> {
              if (page.isEmpty()) {
                checksByKey.values().forEach(check -> check.accept(Optional.empty()));
                return CompletableFuture.completedFuture(true);
              }
              for (KeyValue entry : page) {
                Objects.requireNonNull(
                        checksByKey.remove(entry.key()),
                        () -> "the scan returned the duplicate or foreign " + entry)
                    .accept(Optional.of(entry));
              }
              return checkPages(scan, checksByKey);
            });
  }
}
