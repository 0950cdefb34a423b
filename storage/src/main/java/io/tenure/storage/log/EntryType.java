package io.tenure.storage.log;

/** The kinds of journal entry. The ordinal is the stored value. */
enum EntryType {
  RECORD,
  TRUNCATE,
  RESET,
  COMMIT,
  CLOCK_SAMPLE,
  /** Written only by format version 1. */
  MAP_VERSION,
  STORE_CLOCK,
  /** The point of the journal at which a manifest's snapshot was taken. */
  SNAPSHOT_MARKER,
  MAP_VERSION_AND_LEADER,
  COUNTER,
  RESET_AND_TIME,
  /** Follows a {@code CLOCK_SAMPLE} that has age samples. It needs feature level 3. */
  AGE_SAMPLES,
  /** Raises a trim mark. It needs feature level 3. */
  TRIM
}
