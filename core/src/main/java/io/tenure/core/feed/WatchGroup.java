package io.tenure.core.feed;

import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import java.util.LinkedHashSet;
import java.util.Set;

/** The watches of one filter. A record is encoded once for all of them. */
final class WatchGroup {
  /** The changes of one record. */
  @SuppressWarnings("ArrayRecordComponent")
  record Changes(long index, long primaryEpoch, int count, byte[] bytes) {
    private static final byte[] NO_BYTES = {};

    static Changes createEmpty(long index, long primaryEpoch) {
      return new Changes(index, primaryEpoch, 0, NO_BYTES);
    }
  }

  final Set<Watch> watches = new LinkedHashSet<>(2);
  private final FeedFilter filter;
  private final byte[] prefix;

  WatchGroup(FeedFilter filter) {
    this.filter = filter;
    this.prefix = filter.encodePrefix();
  }

  Changes encodeChanges(LogRecord record) {
    ByteWriter writer = new ByteWriter(record.getSize());
    int changeCount = EncodedChange.writeChanges(writer, record, filter, prefix);
    return new Changes(
        record.getIndex(), record.getPrimaryEpoch(), changeCount, writer.toByteArray());
  }
}
