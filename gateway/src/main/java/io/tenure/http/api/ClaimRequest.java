package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.system.Conversions;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.server.process.BootClock;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One claim on behalf of an HTTP caller. All polls of its wait share the request's idempotency key,
 * so the copies of a request claim at most one key.
 */
final class ClaimRequest {
  private final Exchange exchange;
  private final OperationClient client;
  private final Operation.ClaimNext claim;

  /** On a clock that is not slewed, because the response credits the caller with the wait (R21). */
  private final long startNanos = BootClock.getNanos();

  private volatile boolean valueDropped;

  ClaimRequest(Exchange exchange, OperationClient client, Operation.ClaimNext claim) {
    this.exchange = exchange;
    this.client = client;
    this.claim = claim;
  }

  /** The two fields require each other. */
  static Operation.ClaimNext.@Nullable DeadLetter findDeadLetter(Parameters body) {
    return body.hasField("max_attempts") || body.hasField("dead_letter")
        ? new Operation.ClaimNext.DeadLetter(
            (int) body.getLong("max_attempts", 1, Integer.MAX_VALUE),
            Conversions.encodeText("dead_letter", body.getText("dead_letter")))
        : null;
  }

  /** Blocks until a key is claimed, and returns the response. */
  ObjectNode claimNext() {
    IdempotencyKey key = exchange.findIdempotencyKey();
    long previousElapsedMillis = 0;
    for (int pollIndex = 0; ; pollIndex++) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos() - startNanos);
      // An empty result proves that no copy had a record yet, so none is forgotten by this time.
      long nextDeadlineNanos = System.nanoTime() + Exchange.MAX_WRITE_DELAY.toNanos();
      Operation.ClaimNext poll = claim.createPoll(claim.waitMillis() - elapsedMillis);
      CompletableFuture<Result> pendingResult =
          client.submitOperation(poll, key).thenApply(this::reserveValue);
      CompletableFuture.anyOf(pendingResult, exchange.getDisconnection()).join();
      if (!pendingResult.isDone()) {
        // The poll of a caller that has left must not take a job, and use one of its attempts.
        if (key != null) {
          // Its grant could not be released, so closing the client's connection loses nothing.
          throw new ApiException(ApiError.OUTCOME_UNKNOWN, "the caller disconnected");
        }
        int partition = Slots.getPartition(claim.prefix(), client.getPartitionCount());
        var _ = client.submitOperation(poll.createCancellation(partition), null);
      }
      Result result = pendingResult.join();
      if (pollIndex > 0
          && key != null
          && (result.isTransient() || ResultJson.isAccessRefusal(result))) {
        // A delayed attempt of an earlier poll can still take effect.
        throw new ApiException(
            ApiError.OUTCOME_UNKNOWN,
            "the wait was interrupted: " + Conversions.toException(result).getMessage());
      }
      if (pollIndex > 0 && result instanceof Result.OutsideWindow) {
        throw new ApiException(
            ApiError.OUTCOME_UNKNOWN, "the wait was interrupted by a step of the primary's clock");
      }
      boolean ended = exchange.checkInWindow(result) instanceof Result.NotFound;
      if (!ended && !(result instanceof Result.Written)) {
        // Another copy may have written the claim, but only after the last empty poll began (R13).
        return createResponse(
            ResultJson.requireResult(result, Result.Claimed.class),
            key == null ? elapsedMillis : previousElapsedMillis);
      }
      if (ended || !poll.isLongPoll()) {
        throw new ApiException(
            ApiError.NOT_FOUND,
            "no key with prefix %s was unlocked within wait_ms %d"
                .formatted(Keys.formatKey(claim.prefix()), claim.waitMillis()));
      }
      if (exchange.getDisconnection().isDone() || exchange.getStopRequest().isDone()) {
        throw new ApiException(
            key == null ? ApiError.UNAVAILABLE : ApiError.OUTCOME_UNKNOWN,
            "the connection is closing; repeat the request on another server");
      }
      key = key == null ? null : key.withDeadline(nextDeadlineNanos);
      previousElapsedMillis = elapsedMillis;
    }
  }

  /** Charges the value at the arrival of {@code result}, or drops it if there is no room. */
  private Result reserveValue(Result result) {
    if (!(result instanceof Result.Claimed(ScanRow row, Result.LockGranted grant, long attempt))
        || exchange.tryReserveValue(
            row.value().length
                + Json.countEscapeBytes(ResultJson.putValue(Json.createObject(), row.value())))) {
      return result;
    }
    valueDropped = true;
    return new Result.Claimed(
        new ScanRow(row.key(), new byte[0], row.version(), 0, 0), grant, attempt);
  }

  private ObjectNode createResponse(Result.Claimed claimed, long elapsedMillis) {
    ScanRow row = claimed.row();
    Result.LockGranted grant = claimed.grant();
    if (grant.remainingMillis() == 0) {
      ApiException failure =
          new ApiException(
              ApiError.STALE_TOKEN,
              ("this request's claim of key %s has ended, or is not repeated after a restart; end"
                      + " its lease unless an earlier attempt returned the grant")
                  .formatted(Keys.formatKey(row.key())));
      ResultJson.putLease(failure.getBody(), grant.leaseId());
      throw failure;
    }
    // With an idempotency key, the caller may hold the grant through another server.
    boolean keyed = exchange.findIdempotencyKey() != null;
    boolean disconnected = !keyed && !exchange.checkConnected().join();
    if (!keyed && (disconnected || valueDropped)) {
      client
          .submitOperation(new Mutation.Release(row.key(), grant.token(), claim.secret()), null)
          .join();
    }
    if (valueDropped) {
      throw new ApiException(
          ApiError.OUTCOME_UNKNOWN,
          "key %s was claimed, but other responses leave no memory for its value; repeat the request"
              .formatted(Keys.formatKey(row.key())));
    }
    String name = new String(row.key(), StandardCharsets.UTF_8);
    ObjectNode json =
        ResultJson.createGrant(name, grant.token(), grant.leaseId())
            .put("valid_for_ms", Limits.discountSlew(elapsedMillis + grant.remainingMillis()));
    if (claimed.attempt() > 0) {
      json.put("attempt", claimed.attempt());
    }
    return ResultJson.putEntry(json, name, row.value(), row.version(), row.remainingTtlMillis());
  }
}
