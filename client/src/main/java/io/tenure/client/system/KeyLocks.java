package io.tenure.client.system;

import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.request.Condition;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Keys with a TTL that serve as locks. */
public final class KeyLocks {
  private KeyLocks() {}

  /**
   * Creates {@code key} unless it exists. Fails with {@code LOCK_HELD} while a restore or a forced
   * recovery may have lost such a key whose {@code ttl} has not ended (R15).
   */
  public static CompletableFuture<Long> createKey(
      TenureClient client, String key, String value, Duration ttl) {
    Transaction transaction =
        client
            .transaction()
            .ifAbsent(key)
            .put(key, value.getBytes(StandardCharsets.UTF_8), PutOptions.defaults().ttl(ttl));
    InternalWrites.addCondition(
        transaction, new Condition.HoldoffElapsed(Operations.encodeKey(key), ttl.toMillis()));
    return transaction.commitAsync();
  }
}
