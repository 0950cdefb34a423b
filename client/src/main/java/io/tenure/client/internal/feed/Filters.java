package io.tenure.client.internal.feed;

import io.tenure.client.FeedOptions;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.EffectKind;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** Converts between the public API's prefix and kinds, and the filter of streams and cursors. */
final class Filters {
  private Filters() {}

  static FeedFilter toFilter(FeedOptions options) {
    return new FeedFilter(
        options.getPrefix(),
        FeedFilter.toKindMask(
            Arrays.stream(EffectKind.values())
                .filter(kind -> options.getKinds().contains(DecodedChange.toKind(kind)))
                .toList()));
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
    return "prefix '%s' and %s".formatted(filter.prefix(), kinds);
  }
}
