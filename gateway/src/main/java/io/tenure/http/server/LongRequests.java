package io.tenure.http.server;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** A limited number of streams or waits, in equal shares among principals. Thread-safe. */
public final class LongRequests {
  private final Map<String, SequencedSet<Exchange>> requestsByPrincipal = new HashMap<>();
  private final int maxCount;
  private final String description;
  private int count;

  /** Leaves a sixteenth of the connections to short requests such as renewals and probes. */
  LongRequests(int maxConnections) {
    this(maxConnections - Math.ceilDiv(maxConnections, 16), "streams and waits");
  }

  /** {@code description} names the requests in a refusal. */
  public LongRequests(int maxCount, String description) {
    this.maxCount = maxCount;
    this.description = description;
  }

  /** At the limit, it replaces the newest request of a principal that has more, or is refused. */
  public synchronized void addRequest(Exchange exchange) {
    String principal = exchange.getPrincipal().getName();
    if (count >= maxCount) {
      SequencedSet<Exchange> largest =
          Collections.max(
              requestsByPrincipal.values(), Comparator.comparingInt(SequencedSet::size));
      SequencedSet<Exchange> own = requestsByPrincipal.get(principal);
      if (largest.size() <= (own == null ? 0 : own.size()) + 1) {
        throw new ApiException(
            ApiError.OVERLOADED,
            "this server runs its limit of %d HTTP %s; use another server"
                .formatted(maxCount, description));
      }
      Exchange replaced = largest.getLast();
      removeRequest(replaced);
      replaced.closeConnection();
    }
    requestsByPrincipal.computeIfAbsent(principal, _ -> new LinkedHashSet<>()).add(exchange);
    count++;
  }

  public synchronized void removeRequest(Exchange exchange) {
    String principal = exchange.getPrincipal().getName();
    SequencedSet<Exchange> requests = requestsByPrincipal.get(principal);
    if (requests != null && requests.remove(exchange)) {
      count--;
      if (requests.isEmpty()) {
        requestsByPrincipal.remove(principal);
      }
    }
  }
}
