package io.tenure.client;

import io.tenure.protocol.Limits;

/** Immutable options of a scan. */
public final class ScanOptions {
  private static final int MAX_PAGE_SIZE = 1_000;
  private static final ScanOptions DEFAULTS =
      new ScanOptions("", Long.MAX_VALUE, MAX_PAGE_SIZE, "", false);

  private final String startAfter;
  private final long limit;
  private final int pageSize;
  private final String endBefore;
  private final boolean reverse;

  private ScanOptions(
      String startAfter, long limit, int pageSize, String endBefore, boolean reverse) {
    this.startAfter = startAfter;
    this.limit = limit;
    this.pageSize = pageSize;
    this.endBefore = endBefore;
    this.reverse = reverse;
  }

  /** Returns the options that scan the whole prefix in pages of at most 1,000 entries. */
  public static ScanOptions defaults() {
    return DEFAULTS;
  }

  /** Skips {@code key} and all keys before it in the scan's direction. */
  public ScanOptions startAfter(String key) {
    return new ScanOptions(key, limit, pageSize, endBefore, reverse);
  }

  /** Omits {@code key} and all keys after it in the scan's direction. */
  public ScanOptions endBefore(String key) {
    return new ScanOptions(startAfter, limit, pageSize, key, reverse);
  }

  /** Scans in descending order, so that {@link #startAfter} is the upper bound. */
  public ScanOptions reverse() {
    return new ScanOptions(startAfter, limit, pageSize, endBefore, true);
  }

  /** Ends the scan after {@code limit} entries. */
  public ScanOptions limit(long limit) {
    Limits.checkRange("limit", limit, 0, Long.MAX_VALUE);
    return new ScanOptions(startAfter, limit, pageSize, endBefore, reverse);
  }

  /** Sets the maximum number of entries in a page. A page that is not the last may have fewer. */
  public ScanOptions pageSize(int pageSize) {
    Limits.checkRange("page size", pageSize, 1, MAX_PAGE_SIZE);
    return new ScanOptions(startAfter, limit, pageSize, endBefore, reverse);
  }

  public String getStartAfter() {
    return startAfter;
  }

  public String getEndBefore() {
    return endBefore;
  }

  public boolean isReverse() {
    return reverse;
  }

  public long getLimit() {
    return limit;
  }

  public int getPageSize() {
    return pageSize;
  }
}
