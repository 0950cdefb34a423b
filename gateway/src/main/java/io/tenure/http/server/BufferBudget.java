package io.tenure.http.server;

import java.util.HashMap;
import java.util.Map;

/** Accounts for request bodies and unsent responses by principal. Thread-safe. */
final class BufferBudget {
  static final long MAX_BYTES = 64L << 20;

  /** A message of this size is never refused. The limit on connections bounds their sum. */
  static final int EXEMPT_BYTES = 4 << 10;

  private final Map<String, Long> bytesByPrincipal = new HashMap<>();
  private long totalBytes;

  /** Adds {@code byteCount}, which is negative for a release. */
  synchronized void addBytes(String principal, long byteCount) {
    totalBytes += byteCount;
    if (bytesByPrincipal.merge(principal, byteCount, Long::sum) == 0) {
      bytesByPrincipal.remove(principal);
    }
  }

  /** Above the limit, and up to twice that, only a principal below its equal share has room. */
  synchronized boolean hasRoom(String principal, long messageBytes) {
    return messageBytes <= EXEMPT_BYTES
        || totalBytes <= MAX_BYTES
        || (totalBytes <= 2 * MAX_BYTES
            && bytesByPrincipal.getOrDefault(principal, 0L) < MAX_BYTES / bytesByPrincipal.size());
  }

  void checkRoom(String principal, long messageBytes) {
    if (!hasRoom(principal, messageBytes)) {
      throw createRefusal();
    }
  }

  static ApiException createRefusal() {
    return new ApiException(
        ApiError.OVERLOADED,
        "this server's HTTP requests and responses exceed %d bytes, and this principal's exceed its share"
            .formatted(MAX_BYTES));
  }
}
