package io.tenure.client.consumer;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.KeyValue;
import io.tenure.client.RefusedException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.protocol.Limits;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the first instance of a consumer fixes for all. The partitions of {@code start} are divided
 * round-robin into shards, each with one lock and one stored cursor.
 *
 * @param version the version of the key that stores this definition
 * @param registered whether the managers know the consumer, which they do not if release 0.1.0
 *     created it
 */
record ConsumerDefinition(
    long version,
    FeedCursor start,
    Set<Change.Kind> kinds,
    List<String> prefixes,
    boolean registered) {
  static final int MAX_SHARDS = 64;
  private static final String FORMAT_VERSION = "2";

  static String encode(FeedCursor start, FeedOptions filter) {
    return String.join(
        "\n",
        FORMAT_VERSION,
        start.toString(),
        filter.getKinds().stream().map(Enum::name).collect(Collectors.joining(",")),
        filter.getPrefix());
  }

  static ConsumerDefinition decode(KeyValue entry) {
    String[] fields = entry.valueAsString().split("\n", 4);
    boolean registered = fields[0].equals(FORMAT_VERSION);
    if (!registered && !fields[0].equals("1")) {
      throw new RefusedException(
          TenureException.Code.UNSUPPORTED_VERSION,
          "consumer definition has format version %.20s; this client supports 1 to %s"
              .formatted(fields[0], FORMAT_VERSION));
    }
    Limits.checkRange("consumer definition's line count", fields.length, 4, 4);
    Set<Change.Kind> kinds =
        Arrays.stream(fields[2].split(","))
            .map(Change.Kind::valueOf)
            .collect(Collectors.toCollection(TreeSet::new));
    PositionCursor start = PositionCursor.parseText(fields[1]);
    return new ConsumerDefinition(
        entry.version(),
        start,
        Collections.unmodifiableSet(kinds),
        // Several prefixes are stored only in the cursor, and a cursor of release 0.1.0 has none.
        fields[3].isEmpty() ? start.getFilter().listPrefixes() : List.of(fields[3]),
        registered);
  }

  UUID getClusterId() {
    return PositionCursor.of(start).getClusterId();
  }

  /** Returns the partitions of each shard. */
  List<List<Integer>> computeShards() {
    List<Integer> partitions = start.partitions();
    return IntStream.range(0, Math.min(MAX_SHARDS, partitions.size()))
        .mapToObj(
            shard ->
                IntStream.iterate(
                        shard, index -> index < partitions.size(), index -> index + MAX_SHARDS)
                    .mapToObj(partitions::get)
                    .toList())
        .toList();
  }

  FeedOptions createFeedOptions(FeedCursor cursor) {
    return applyFilter(FeedOptions.from(cursor));
  }

  FeedOptions applyFilter(FeedOptions options) {
    return options.prefixes(prefixes).kinds(kinds.toArray(Change.Kind[]::new));
  }
}
