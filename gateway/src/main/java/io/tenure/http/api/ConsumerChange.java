package io.tenure.http.api;

import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One reset, skip or deletion of a named consumer. Reads prepare one transaction, which carries the
 * request's idempotency key. An attempt that ends before that transaction sends one without effect
 * instead, which returns an earlier attempt's result or blocks a delayed one.
 */
final class ConsumerChange {
  /**
   * The refusals that depend on the consumer's state, which an earlier attempt can have changed.
   */
  private static final Set<TenureException.Code> STATE_CODES =
      EnumSet.of(
          TenureException.Code.CONDITION_FAILED,
          TenureException.Code.LOCK_HELD,
          TenureException.Code.CURSOR_EXPIRED);

  private static final long ABSENT_VERSION = 0;
  private static final long IMPOSSIBLE_VERSION = Long.MAX_VALUE;

  private final Exchange exchange;
  private final TenureClient client;
  private final @Nullable IdempotencyKey idempotencyKey;
  private boolean submitted;
  private long recordIndex;

  ConsumerChange(Exchange exchange, TenureClient client) {
    this.exchange = exchange;
    this.client = client;
    this.idempotencyKey = exchange.findIdempotencyKey();
  }

  /** Runs {@code change}, and returns whether this attempt or an earlier one had an effect. */
  boolean applyChange(Consumer<Consumers> change) {
    try {
      change.accept(new Consumers(client, this::commitTransaction));
    } catch (TenureException refusal) {
      if (submitted || idempotencyKey == null || !STATE_CODES.contains(refusal.getCode())) {
        throw refusal;
      }
      Result result = submitWithoutEffect(IMPOSSIBLE_VERSION);
      if (result.hasCode(ErrorCode.CONDITION_FAILED)) {
        throw refusal;
      }
      return getIndex(result) > 0;
    }
    return (submitted || idempotencyKey == null
            ? recordIndex
            : getIndex(submitWithoutEffect(ABSENT_VERSION)))
        > 0;
  }

  private long commitTransaction(Transaction transaction) {
    // The transaction is conditional on what was read before this check.
    if (!exchange.checkConnected().join()) {
      throw new ApiException(ApiError.UNAVAILABLE, "the caller disconnected");
    }
    submitted = true;
    recordIndex = getIndex(submitOperation(OperationClient.toOperation(transaction)));
    return recordIndex;
  }

  private Result submitWithoutEffect(long expectedVersion) {
    byte[] key =
        (Keys.getConsumerKeyPrefix(exchange.getPathParameter()) + Keys.CONSUMER_DEFINITION_SUFFIX)
            .getBytes(StandardCharsets.UTF_8);
    return submitOperation(
        new Operation.Transaction(
            List.of(new Condition.VersionEquals(key, expectedVersion)),
            List.of(new Mutation.Delete(key))));
  }

  private Result submitOperation(Operation operation) {
    return exchange.checkInWindow(
        OperationClient.of(client).submitOperation(operation, idempotencyKey).join());
  }

  private static long getIndex(Result result) {
    return ResultJson.requireResult(result, Result.Written.class).index();
  }
}
