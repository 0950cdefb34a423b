package io.tenure.history;

import static io.tenure.history.HistoryEvent.ABSENT;
import static io.tenure.history.HistoryEvent.ANY_VERSION;

import io.tenure.client.DeleteOptions;
import io.tenure.client.Fence;
import io.tenure.client.PutOptions;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.SendOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The fields of a {@link KeyCall} that describe its operation. */
record KeyRequest(
    KeyCall.Type type,
    String key,
    long valueId,
    long expectedVersion,
    @Nullable Fence fence,
    long ttlMillis,
    long leaseId) {
  static KeyRequest of(KeyCall.Type type, String key, long valueId) {
    return new KeyRequest(type, key, valueId, ANY_VERSION, null, 0, 0);
  }

  static KeyRequest ofPut(String key, byte[] value, PutOptions options) {
    Duration ttl = options.getTtl();
    return new KeyRequest(
        KeyCall.Type.PUT,
        key,
        Fingerprints.computeValueId(value),
        options.isAbsenceRequired() ? ABSENT : convertExpectedVersion(options.getExpectedVersion()),
        options.getFence(),
        ttl == null ? 0 : ttl.toMillis(),
        options.getLeaseId());
  }

  static KeyRequest ofDelete(String key, DeleteOptions options) {
    return of(KeyCall.Type.DELETE, key, ABSENT)
        .withConditions(convertExpectedVersion(options.getExpectedVersion()), options.getFence());
  }

  KeyRequest withConditions(long newExpectedVersion, @Nullable Fence newFence) {
    return new KeyRequest(type, key, valueId, newExpectedVersion, newFence, ttlMillis, leaseId);
  }

  KeyCall createCall(
      int clientId,
      int transactionId,
      SendOrder sendOrder,
      long startNanos,
      long endNanos,
      Outcome outcome,
      long version) {
    return new KeyCall(
        clientId,
        type,
        key,
        startNanos,
        endNanos,
        outcome,
        valueId,
        version,
        expectedVersion,
        fence == null ? "" : fence.lockName(),
        fence == null ? 0 : fence.fencingToken(),
        ttlMillis,
        leaseId,
        transactionId,
        sendOrder);
  }

  private static long convertExpectedVersion(long optionVersion) {
    return optionVersion == 0 ? ANY_VERSION : optionVersion;
  }
}
