package io.tenure.verification.simulator.workload;

import io.tenure.client.KeyValue;
import io.tenure.client.LeaseOptions;
import io.tenure.client.PutOptions;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.TransactionsAreSerializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Atomic reads of contended keys together with a key that has a lease, which take read locks. */
final class LeasedReadActor extends Actor {
  private static final String PREFIX = TransactionsAreSerializable.PREFIX + "leased/";

  LeasedReadActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    String key =
        PREFIX + context.cluster.findHashTag(choices.drawInt(0, client.getPartitionCount() - 1));
    return client
        .grantLeaseAsync(key, LeaseOptions.ttl(context.drawLeasePeriod()).withoutRenewal())
        .thenCompose(
            lease -> {
              PutOptions options = PutOptions.defaults().lease(lease.id());
              return ignoreFailure(putValue(key, options))
                  .thenCompose(
                      _ ->
                          CompletableFuture.allOf(
                              readWithContendedKeys(key),
                              awaitShortDelay().thenCompose(_ -> putValue(key, options)),
                              awaitShortDelay().thenCompose(_ -> lease.releaseAsync())));
            });
  }

  private CompletableFuture<?> putValue(String key, PutOptions options) {
    return client.putAsync(key, context.writes.createValue(16), options);
  }

  private CompletableFuture<?> awaitShortDelay() {
    return awaitDelay(Duration.ofNanos(choices.drawLogUniform(100_000, 100_000_000)));
  }

  private CompletableFuture<?> readWithContendedKeys(String leasedKey) {
    List<String> keys = new ArrayList<>(CrossPartitionActor.listContendedKeys(context, client));
    keys.add(leasedKey);
    Consumer<Map<String, KeyValue>> check = context.serialOrder.beginRead(keys);
    context.cluster.getCoverage().increment("client.leased_reads");
    return client.getAllAtomicallyAsync(keys).thenAccept(check);
  }
}
