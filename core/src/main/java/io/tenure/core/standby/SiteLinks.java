package io.tenure.core.standby;

import io.tenure.runtime.Address;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A standby node's links to the nodes of one site, which are opened on demand. */
final class SiteLinks {
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The links share this limit of the records that are received but not committed. */
  private static final int TOTAL_WINDOW_BYTES = 48 << 20;

  private record Attempt(SiteLink link, long startNanos) {}

  private final SiteContext context;
  private final SiteLink.Listener listener;
  private final Map<Address, Attempt> attemptsByAddress = new LinkedHashMap<>();

  SiteLinks(SiteContext context, SiteLink.Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  /** Returns an open link, or null shortly after a failure. */
  @Nullable SiteLink findLink(Address address) {
    long nowNanos = context.getNanos();
    SiteLink link =
        attemptsByAddress.computeIfAbsent(
                address, _ -> new Attempt(new SiteLink(context, address, listener), nowNanos))
            .link;
    link.markUsed(nowNanos);
    return link.isOpen() ? link : null;
  }

  void handleTick(long nowNanos) {
    attemptsByAddress
        .values()
        .removeIf(
            attempt ->
                !attempt.link.isOpen() && nowNanos - attempt.startNanos >= RECONNECT_DELAY_NANOS);
    for (Attempt attempt : attemptsByAddress.values()) {
      if (attempt.link.isOpen()) {
        attempt.link.handleTick(nowNanos, TOTAL_WINDOW_BYTES / attemptsByAddress.size());
      }
    }
  }

  void closeLinks() {
    attemptsByAddress.values().forEach(attempt -> attempt.link.close());
    attemptsByAddress.clear();
  }
}
