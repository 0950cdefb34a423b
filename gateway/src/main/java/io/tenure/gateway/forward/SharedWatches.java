package io.tenure.gateway.forward;

import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedSubscribe;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Merges equal watches, only within one credential, so that a node sends each change once per
 * gateway. A filter's first watch passes through, because most filters have no second.
 */
final class SharedWatches {
  private static final int MAX_RECENT_TARGETS = 4096;

  /** What the watches of one {@link SharedWatch} have in common. */
  record Target(
      CallerCredential credential, NodeConnection node, int partition, FeedFilter filter) {}

  private final Forwarder forwarder;
  private final Map<Target, SharedWatch> watchesByTarget = new HashMap<>();
  private final SequencedSet<Target> recentTargets = new LinkedHashSet<>();

  SharedWatches(Forwarder forwarder) {
    this.forwarder = forwarder;
  }

  int getSize() {
    return watchesByTarget.size();
  }

  /** Returns the stream that can serve {@code subscription}, which may be new, or null. */
  @Nullable SharedWatch findWatch(Target target, FeedSubscribe subscription) {
    SharedWatch watch = watchesByTarget.get(target);
    if (watch != null) {
      return watch.canServe(subscription) ? watch : null;
    }
    if (recentTargets.add(target)) {
      if (recentTargets.size() > MAX_RECENT_TARGETS) {
        recentTargets.removeFirst();
      }
      return null;
    }
    watch = new SharedWatch(forwarder, target, subscription);
    watchesByTarget.put(target, watch);
    return watch;
  }

  void removeWatch(Target target, SharedWatch watch) {
    watchesByTarget.remove(target, watch);
  }
}
