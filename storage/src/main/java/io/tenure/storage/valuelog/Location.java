package io.tenure.storage.valuelog;

/**
 * Packs the position of a record in 52 bits: segment id (16), offset (25), size class (10) and
 * whether the row has a TTL deadline (1). Locations sort by segment and offset.
 *
 * <p>A record is padded to the size of its class, of which there are 64 for each power of two.
 */
final class Location {
  static final long NONE = 0;
  static final long MASK = (1L << 52) - 1;
  static final int MAX_SEGMENT_ID = (1 << 16) - 1;
  static final int MAX_OFFSET = (1 << 25) - 1;
  static final int MAX_RECORD_BYTES = 127 << 14;

  private static final int SEGMENT_SHIFT = 36;
  private static final int OFFSET_SHIFT = 11;
  private static final int SIZE_CLASS_MASK = (1 << 10) - 1;
  private static final int MANTISSA_BITS = 6;

  private Location() {}

  /** Returns the location of a record at the start of segment 0, which does not exist. */
  static long create(int recordBytes, boolean hasDeadline) {
    int shift = Math.max(0, 31 - Integer.numberOfLeadingZeros(recordBytes - 1) - MANTISSA_BITS);
    int sizeClass = (shift << MANTISSA_BITS) + Math.ceilDiv(recordBytes, 1 << shift);
    return ((long) sizeClass << 1) | (hasDeadline ? 1 : 0);
  }

  static long withPosition(long location, int segmentId, int offset) {
    return ((long) segmentId << SEGMENT_SHIFT)
        | ((long) offset << OFFSET_SHIFT)
        | (location & ((1 << OFFSET_SHIFT) - 1));
  }

  static int getSegmentId(long location) {
    return (int) (location >>> SEGMENT_SHIFT);
  }

  static int getOffset(long location) {
    return (int) (location >>> OFFSET_SHIFT) & MAX_OFFSET;
  }

  /** Returns the segment id and the offset as one number of 41 bits. */
  static long getPosition(long location) {
    return location >>> OFFSET_SHIFT;
  }

  /** Returns the size with padding. */
  static int getRecordBytes(long location) {
    int sizeClass = (int) (location >>> 1) & SIZE_CLASS_MASK;
    int shift = Math.max(0, ((sizeClass - 1) >> MANTISSA_BITS) - 1);
    return (sizeClass - (shift << MANTISSA_BITS)) << shift;
  }

  static int getEndOffset(long location) {
    return getOffset(location) + getRecordBytes(location);
  }

  static boolean hasDeadline(long location) {
    return (location & 1) != 0;
  }
}
