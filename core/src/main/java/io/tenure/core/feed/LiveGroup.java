package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The streams with one filter that receive a partition's shared frames. It is never empty. */
final class LiveGroup {
  final FeedFilter filter;
  final BitSet streamIds = new BitSet();

  /** The records of the current batch that pass a filter with a prefix. */
  final List<LogRecord> matchedRecords = new ArrayList<>(0);

  /**
   * Where the group's frames end. With a prefix, it trails the published index until a match or a
   * flush.
   */
  long sentIndex;

  /** The primary epoch at {@link #sentIndex}. */
  long sentEpoch;

  LiveGroup(FeedFilter filter) {
    this.filter = filter;
  }
}
