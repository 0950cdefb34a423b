package io.tenure.cli.backup;

import io.tenure.client.Change;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Instant;

/** An entry of a log segment. The changes of one transaction have the same time. */
record TimedChange(long timeMillis, int partition, KeyChange change) {
  /**
   * How far a primary's clock may differ from the {@link ClusterClock} before the latter decides.
   */
  static final long MAX_CLOCK_SKEW_MILLIS = 1_000;

  /**
   * Dates {@code change}, which was acknowledged between {@code afterMillis} and {@code
   * receivedMillis}. A primary with a wrong clock would otherwise end its partition's restore early
   * or late by that clock's error.
   */
  static TimedChange fromChange(Change change, long afterMillis, long receivedMillis) {
    long primaryMillis = change.time().map(Instant::toEpochMilli).orElse(receivedMillis);
    return new TimedChange(
        correctTime(primaryMillis, afterMillis, receivedMillis),
        change.partition(),
        KeyChange.fromChange(change));
  }

  static long correctTime(long primaryMillis, long afterMillis, long receivedMillis) {
    return Math.min(
        Math.max(primaryMillis, afterMillis - MAX_CLOCK_SKEW_MILLIS),
        receivedMillis + MAX_CLOCK_SKEW_MILLIS);
  }

  static TimedChange readChange(DataInput input) throws IOException {
    return new TimedChange(
        input.readLong(),
        input.readUnsignedShort(),
        KeyChange.readChange(input, Manifest.FORMAT_VERSION));
  }

  void writeChange(DataOutput output) throws IOException {
    output.writeLong(timeMillis);
    output.writeShort(partition);
    change.writeChange(output);
  }
}
