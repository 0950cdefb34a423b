package io.tenure.client.internal.feed;

import io.tenure.protocol.JobRow;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a partition's locks or keys as of {@code readIndex}, encoded like changes.
 *
 * @param nextBound null for the last page
 */
record SnapshotPage(
    long readIndex, FeedChanges rows, int rowCount, @Nullable SnapshotBound nextBound) {
  private static final byte[] NO_VALUE = {};

  static SnapshotPage fromLocks(Result.LockPage page, FeedFilter filter) {
    List<LockStatus> locks = page.locks();
    SnapshotBound nextBound =
        page.hasMore()
            ? new SnapshotBound(false, locks.get(locks.size() - 1).name())
            : filter.includesKind(EffectKind.PUT) ? SnapshotBound.BEFORE_KEYS : null;
    return encodeRows(
        page.readIndex(),
        locks.stream()
            .flatMap(
                lock ->
                    lock.listGrants().stream()
                        .map(
                            grant ->
                                new Row(
                                    EffectKind.LOCK_GRANT,
                                    grant.token(),
                                    lock.name(),
                                    NO_VALUE,
                                    grant.leaseId(),
                                    0,
                                    grant.share())))
            .toList(),
        filter,
        nextBound);
  }

  static SnapshotPage fromKeys(Result.KeyPage page, FeedFilter filter) {
    List<ScanRow> keys = page.rows();
    SnapshotBound nextBound =
        page.hasMore() && filter.includesKind(EffectKind.PUT)
            ? new SnapshotBound(
                true, keys.isEmpty() ? page.resumeKey() : keys.get(keys.size() - 1).key())
            : null;
    return encodeRows(
        page.readIndex(),
        keys.stream()
            .map(
                key ->
                    new Row(
                        EffectKind.PUT,
                        key.version(),
                        key.key(),
                        key.value(),
                        key.leaseId(),
                        key.remainingTtlMillis(),
                        LockShare.EXCLUSIVE))
            .toList(),
        filter,
        nextBound);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Row(
      EffectKind kind,
      long index,
      byte[] key,
      byte[] value,
      long leaseId,
      long ttlMillis,
      LockShare share) {}

  private static SnapshotPage encodeRows(
      long readIndex, List<Row> rows, FeedFilter filter, @Nullable SnapshotBound nextBound) {
    ByteWriter writer = new ByteWriter();
    int rowCount = 0;
    for (Row row : rows) {
      if (filter.includesKind(row.kind)
          && (filter.exact()
              || !Keys.isInternal(row.key)
              || (filter.includesJobRows() && JobRow.isJobRow(row.key)))) {
        long token = row.kind == EffectKind.LOCK_GRANT ? row.index : 0;
        EncodedChange.writeHeader(
            writer, row.index, 0, row.kind, row.leaseId, token, row.ttlMillis, row.share);
        writer.writeBytes(row.key);
        if (row.kind == EffectKind.PUT) {
          writer.writeBytes(row.value);
        } else {
          EncodedChange.writeShare(writer, row.share);
        }
        rowCount++;
      }
    }
    return new SnapshotPage(
        readIndex,
        new FeedChanges(List.of(), writer.getSize(), writer.toByteArray()),
        rowCount,
        nextBound);
  }
}
