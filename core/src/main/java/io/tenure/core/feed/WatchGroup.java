package io.tenure.core.feed;

import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.WatchPush;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The watches of one filter. A record is encoded once for all of them. */
final class WatchGroup {
  /** The changes of one record. */
  record Changes(long index, long primaryEpoch, int count, FeedChanges encoded) {
    static Changes createEmpty(long index, long primaryEpoch) {
      return new Changes(index, primaryEpoch, 0, FeedChanges.EMPTY);
    }

    int countBytes() {
      return encoded.payload().length;
    }
  }

  private record Match(int ordinal, int offset, int length) {}

  /** Bounds the memory of nested filters. A group with more matches reads the record again. */
  private static final int MAX_LISTED_MATCHES = 256;

  final Set<Watch> watches = new LinkedHashSet<>(2);
  private final FeedFilter filter;
  private final byte[] prefix;

  /** The effects of the current record that pass the filter. */
  private List<Match> matches = List.of();

  WatchGroup(FeedFilter filter) {
    this.filter = filter;
    this.prefix = filter.encodePrefix();
  }

  void addMatch(int ordinal, EffectReader effect) {
    if (matches.isEmpty()) {
      matches = new ArrayList<>(1);
    }
    if (matches.size() <= MAX_LISTED_MATCHES) {
      matches.add(new Match(ordinal, effect.getEffectOffset(), effect.getEffectLength()));
    }
  }

  /** Encodes the matches that were added for {@code record}, and forgets them. */
  Changes encodeChanges(LogRecord record) {
    ByteWriter writer = new ByteWriter();
    int changeCount = matches.size();
    if (changeCount > MAX_LISTED_MATCHES) {
      changeCount = EncodedChange.writeChanges(writer, record, filter, prefix);
    } else {
      byte[] array = record.openBody().getArray();
      for (Match match : matches) {
        EffectReader effect = new EffectReader(new ByteReader(array, match.offset, match.length));
        effect.readNext();
        EncodedChange.writeEffect(writer, record, match.ordinal, effect);
      }
    }
    matches = List.of();
    return new Changes(
        record.getIndex(),
        record.getPrimaryEpoch(),
        changeCount,
        writer.getSize() > WatchPush.MAX_UNCOMPRESSED_BYTES
            ? FeedChanges.create(List.of(), writer)
            : new FeedChanges(List.of(), writer.getSize(), writer.toByteArray()));
  }
}
