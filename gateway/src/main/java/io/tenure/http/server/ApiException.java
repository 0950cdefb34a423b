package io.tenure.http.server;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.NotAuthenticatedException;
import io.tenure.client.TenureException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failure that is sent to the caller as a JSON object. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(ApiException.class);

  private final ApiError error;
  private final transient ObjectNode body;

  public ApiException(ApiError error, @Nullable String message) {
    super(message, null, false, false);
    this.error = error;
    this.body =
        Json.createObject().put("error", Json.formatConstant(error)).put("message", message);
  }

  /** Converts any failure of a handler, and logs an unexpected one. */
  public static ApiException from(Throwable failure) {
    return switch (failure) {
      case ApiException known -> known;
      case CompletionException wrapper when wrapper.getCause() != null ->
          from(Objects.requireNonNull(wrapper.getCause()));
      case NotAuthenticatedException refusal ->
          new ApiException(ApiError.NOT_AUTHENTICATED, refusal.getMessage());
      case TenureException refusal ->
          new ApiException(ApiError.fromCodeName(refusal.getCode().name()), refusal.getMessage());
      case IllegalArgumentException invalid ->
          new ApiException(ApiError.INVALID_ARGUMENT, invalid.getMessage());
      default -> {
        LOG.error("An HTTP handler failed", failure);
        yield new ApiException(
            ApiError.INTERNAL, "the request failed with an unknown outcome; see the server's log");
      }
    };
  }

  public ApiError getError() {
    return error;
  }

  /** Returns the response body, to which the thrower may add fields. */
  public ObjectNode getBody() {
    return body;
  }
}
