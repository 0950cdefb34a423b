package io.tenure.http.server;

/** The kinds of failure, with their HTTP statuses. */
public enum ApiError {
  INVALID_ARGUMENT(400),
  WRONG_CLUSTER(400),
  NOT_AUTHENTICATED(401),
  NOT_AUTHORIZED(403),
  CROSS_ORIGIN(403),
  NOT_FOUND(404),
  LEASE_NOT_FOUND(404),
  UNKNOWN_PATH(404),
  METHOD_NOT_ALLOWED(405),
  CONDITION_FAILED(409),
  LOCK_HELD(409),
  STALE_TOKEN(409),
  CURSOR_EXPIRED(410),
  BODY_TOO_LARGE(413),
  UNSUPPORTED_MEDIA_TYPE(415),
  IDEMPOTENCY_KEY_REUSED(422),
  OVERLOADED(429),
  HEADERS_TOO_LARGE(431),
  INTERNAL(500),
  UNAVAILABLE(503),
  OUTCOME_UNKNOWN(504),
  DISK_FULL(507);

  private final int status;

  ApiError(int status) {
    this.status = status;
  }

  public int getStatus() {
    return status;
  }

  /** Converts the name of an error code of the protocol or of the client. */
  static ApiError fromCodeName(String name) {
    return switch (name) {
      case "CLIENT_CLOSED" -> UNAVAILABLE;
      case "UNSUPPORTED_VERSION" -> INVALID_ARGUMENT; // A retry would fail too.
      default -> valueOf(name);
    };
  }
}
