package io.tenure.gateway.relay;

import io.tenure.protocol.log.LogPosition;

/** One subscription of a shared stream. A later one to the same partition is another instance. */
final class SourcePartition {
  /** The recent frames have every range after this record. */
  LogPosition firstRecord;

  LogPosition lastRecord;

  SourcePartition(LogPosition start) {
    firstRecord = start;
    lastRecord = start;
  }
}
