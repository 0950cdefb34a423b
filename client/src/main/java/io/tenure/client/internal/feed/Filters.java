package io.tenure.client.internal.feed;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.WatchOptions;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.EffectKind;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Converts between the public API's prefix and kinds, and the filter of streams and cursors. */
final class Filters {
  private Filters() {}

  static FeedFilter toFilter(FeedOptions options) {
    return FeedFilter.ofPrefixes(options.getPrefixes(), toKindMask(options.getKinds()));
  }

  static FeedFilter toFilter(WatchOptions options) {
    return new FeedFilter(options.getName(), toKindMask(options.getKinds()), !options.isPrefix());
  }

  private static int toKindMask(Set<Change.Kind> kinds) {
    return FeedFilter.toKindMask(
        Arrays.stream(EffectKind.values())
            .filter(kind -> kinds.contains(DecodedChange.toKind(kind)))
            .toList());
  }

  static IllegalArgumentException createWiderFilterError(FeedFilter saved, FeedFilter requested) {
    return new IllegalArgumentException(
        "the cursor was read with %s, so resuming it with %s would skip changes; pass the same filter or a narrower one, or start from a snapshot"
            .formatted(formatFilter(saved), formatFilter(requested)));
  }

  static String formatFilter(FeedFilter filter) {
    String kinds =
        filter.kindMask() == FeedFilter.ALL.kindMask()
            ? "all kinds"
            : Arrays.stream(EffectKind.values())
                .filter(filter::includesKind)
                .map(kind -> DecodedChange.toKind(kind).name().toLowerCase(Locale.ROOT))
                .distinct()
                .collect(Collectors.joining(",", "kinds ", ""));
    return "%s '%s' and %s"
        .formatted(
            filter.exact() ? "name" : "prefix",
            String.join("' or '", filter.listPrefixes()),
            kinds);
  }
}
