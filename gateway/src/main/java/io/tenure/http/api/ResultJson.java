package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tenure.client.system.Conversions;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Json;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Result;
import java.nio.charset.StandardCharsets;

/** Converts results to the fields of responses. */
final class ResultJson {
  private ResultJson() {}

  /** Returns {@code result} if it has {@code expectedType}, and otherwise throws its refusal. */
  static <R extends Result> R requireResult(Result result, Class<R> expectedType) {
    if (result instanceof Result.Conflict conflict
        && conflict.code() == ErrorCode.CONDITION_FAILED) {
      ApiException failure = new ApiException(ApiError.CONDITION_FAILED, conflict.message());
      failure.getBody().put("current_version", conflict.currentVersion());
      if (!conflict.key().isEmpty()) {
        failure.getBody().put("key", conflict.key());
      }
      throw failure;
    }
    if (result instanceof Result.Conflict conflict
        && conflict.code() == ErrorCode.OUTCOME_UNKNOWN
        && conflict.lock() != null) {
      ApiException failure = new ApiException(ApiError.OUTCOME_UNKNOWN, conflict.message());
      putLease(failure.getBody(), conflict.lock().leaseId());
      throw failure;
    }
    if (result instanceof Result.Failure failure
        && failure.code() == ErrorCode.IDEMPOTENCY_KEY_REUSED) {
      throw new ApiException(ApiError.IDEMPOTENCY_KEY_REUSED, failure.message());
    }
    return Conversions.requireResult(result, expectedType);
  }

  /** Returns whether {@code result} refuses the caller's credential or permission. */
  static boolean isAccessRefusal(Result result) {
    return result.hasCode(ErrorCode.NOT_AUTHORIZED) || result.hasCode(ErrorCode.NOT_AUTHENTICATED);
  }

  /** Adds the fields of a key. {@code ttlMillis} is 0 without a TTL. */
  static ObjectNode putEntry(
      ObjectNode json, String key, byte[] value, long version, long ttlMillis) {
    putValue(json.put("key", key), value).put("version", version);
    return ttlMillis == 0 ? json : json.put("time_left_ms", ttlMillis);
  }

  /** Adds {@code value} as text if it is valid UTF-8, and otherwise as {@code value_base64}. */
  static ObjectNode putValue(ObjectNode json, byte[] value) {
    return ByteBufUtil.isText(Unpooled.wrappedBuffer(value), StandardCharsets.UTF_8)
        ? json.put("value", new String(value, StandardCharsets.UTF_8))
        : json.put("value_base64", value);
  }

  /**
   * Adds a lease id, if there is one, as a string: it can exceed the 53 bits of a JavaScript
   * number.
   */
  static ObjectNode putLease(ObjectNode json, long leaseId) {
    return leaseId == LeaseIds.NONE ? json : json.put("lease", Long.toString(leaseId));
  }

  /** Adds {@code revoked} if a release lacked the secret. */
  static ObjectNode putRevoked(ObjectNode json, Result.Written written) {
    return written.revoked() ? json.put("revoked", true) : json;
  }

  static ObjectNode createGrant(String lockName, long token, long leaseId) {
    return putLease(Json.createObject().put("lock", lockName).put("token", token), leaseId);
  }
}
