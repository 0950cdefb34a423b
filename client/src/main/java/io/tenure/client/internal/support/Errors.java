package io.tenure.client.internal.support;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.LockHeldException;
import io.tenure.client.NotAuthenticatedException;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.OverloadedException;
import io.tenure.client.RefusedException;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.CloseReason;

/** Converts refusals to the exceptions of the public API. */
public final class Errors {
  private Errors() {}

  public static ErrorCode toErrorCode(CloseReason reason) {
    return reason == CloseReason.TLS_FAILURE ? ErrorCode.NOT_AUTHORIZED : ErrorCode.UNAVAILABLE;
  }

  public static TenureException toException(ErrorCode code, String message) {
    return switch (code) {
      case UNAVAILABLE -> new UnavailableException(message);
      case OVERLOADED -> new OverloadedException(message);
      case OUTCOME_UNKNOWN -> new OutcomeUnknownException(message);
      case CONDITION_FAILED -> new ConditionFailedException(message);
      case LOCK_HELD -> new LockHeldException(message);
      case STALE_TOKEN -> new StaleTokenException(message);
      case LEASE_NOT_FOUND -> new LeaseNotFoundException(message);
      case NOT_AUTHENTICATED -> new NotAuthenticatedException(message);
      case IDEMPOTENCY_KEY_REUSED ->
          new RefusedException(TenureException.Code.INVALID_ARGUMENT, message);
      default -> new RefusedException(TenureException.Code.valueOf(code.name()), message);
    };
  }

  /** Returns the exception for a result that is not the success that the caller expected. */
  public static TenureException toException(Result result) {
    if (result instanceof Result.Failure failure) {
      return toException(failure.code(), failure.message());
    }
    if (result instanceof Result.Conflict conflict) {
      return conflict.code() == ErrorCode.CONDITION_FAILED
          ? new ConditionFailedException(
              conflict.message(), conflict.key(), conflict.currentVersion())
          : toException(conflict.code(), conflict.message());
    }
    return new OutcomeUnknownException(
        "node sent unexpected result " + result.getClass().getSimpleName());
  }

  /** Returns {@code result} if it has {@code expectedType}, and otherwise throws its exception. */
  public static <R extends Result> R requireResult(Result result, Class<R> expectedType) {
    if (!expectedType.isInstance(result)) {
      throw toException(result);
    }
    return expectedType.cast(result);
  }

  /** Returns another exception with the code of {@code refusal}, for another caller. */
  public static TenureException copyRefusal(TenureException refusal) {
    return toException(
        ErrorCode.valueOf(refusal.getCode().name()), String.valueOf(refusal.getMessage()));
  }

  public static RefusedException createClosedException() {
    return new RefusedException(TenureException.Code.CLIENT_CLOSED, "the client is closed");
  }
}
