package io.tenure.client.internal.call;

import io.tenure.client.ScanOptions;
import io.tenure.client.TenureException;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.route.RouteTable;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.client.internal.support.SharedMemoryLimit;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted listings of partitions, with bounded memory. Runs on the event loop.
 *
 * <p>Rows that exceed the buffer limit are dropped. The partition then keeps only the first dropped
 * key, and is read again when the merge reaches it. Nodes drop large values in the same way.
 *
 * <p>All scans share a {@link SharedMemoryLimit}. While that is full, they drop more rows and
 * deliver shorter pages. A scan has no close, so it drops all its rows when it has been idle for
 * long.
 *
 * <p>The merge stops while it reads. So when one partition has no buffered row left, all that have
 * few are read together. Keys take one call per node.
 *
 * <p>A scan with a limit on its values discards most of what all partitions could return. So each
 * round of its fetches shares twice that limit, and nodes return only the key of a value beyond it.
 */
public final class MergedScan<T> {
  private static final int MAX_CONCURRENT_FETCHES = 32;
  private static final int MAX_REQUEST_BYTES = 128 << 10;
  private static final int MAX_BUFFERED_ROWS = 65_536;
  private static final long MAX_BUFFERED_BYTES = 32 << 20;
  private static final long MAX_PAGE_BYTES = 4 << 20;

  /** The fewest deferred values that a scan with a limit on its values fetches together. */
  private static final int LOOKAHEAD_COUNT = 16;

  /** A scan may always hold this much, and does not report it to the {@link SharedMemoryLimit}. */
  private static final long FREE_BYTES = 64 << 10;

  /** An idle scan keeps its rows for this long, or for one check while the memory is scarce. */
  private static final int MAX_IDLE_CHECKS = 30;

  private static final long IDLE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  @SuppressWarnings("ArrayRecordComponent")
  record Row<T>(byte[] key, int valueBytes, T value) {
    int getByteCount() {
      return key.length + valueBytes;
    }
  }

  /**
   * {@code deferredKey} is the key after {@code rows} if its value is large, or else empty. {@code
   * resumeKey} is where the listing continues after a page of only expired keys, or else empty.
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Page<T>(List<Row<T>> rows, boolean hasMore, byte[] deferredKey, byte[] resumeKey) {}

  /** Creates the operation that lists one partition. */
  public interface OperationFactory {
    Operation createOperation(byte[] prefix, byte[] startAfter, int limit);
  }

  private final class Cursor {
    final int partition;
    final ArrayDeque<Row<T>> rows = new ArrayDeque<>(0);
    byte @Nullable [] droppedKey;
    boolean hasMore;

    /** The partition has no row after those in {@link #rows} up to and including this key. */
    byte @Nullable [] resumeKey;

    /** Whether the value of {@link #droppedKey} was deferred twice, so needs a fetch of its own. */
    boolean awaitsLargeValue;

    Cursor(int partition) {
      this.partition = partition;
    }

    byte[] getStartAfter() {
      byte[] key = rows.isEmpty() ? lastKey : rows.getLast().key();
      // An empty key is the start of the listing, also in reverse.
      return resumeKey != null && (key.length == 0 || keyOrder.compare(resumeKey, key) > 0)
          ? resumeKey
          : key;
    }

    byte[] getNextKey() {
      return rows.isEmpty() ? Objects.requireNonNull(droppedKey) : rows.element().key();
    }
  }

  private final ClientEngine engine;
  private final SharedMemoryLimit memory;
  private final byte[] prefix;
  private final int pageSize;
  private int cursorCount;
  private int maxFetchSize;
  private final OperationFactory operationFactory;
  private final Function<Result, Page<T>> decoder;
  private ArrayDeque<Cursor> unreadCursors = new ArrayDeque<>();
  private final PriorityQueue<Cursor> readyCursors;
  private final Comparator<byte[]> keyOrder;
  private byte[] lastKey;
  private long remainingCount;
  private long remainingBytes = Long.MAX_VALUE;

  /** What the values of one round of fetches may take, or 0 without a limit. */
  private int roundValueBytes;

  /** Each partition's share of {@link #roundValueBytes} in the current round. */
  private int fetchValueBytes;

  /** The size of the largest deferred value that the last round has fetched, or 0. */
  private int maxDeferredValueBytes;

  private long bufferedBytes;
  private long reportedBytes;
  private int idleCheckCount;
  private @Nullable ScheduledTask idleTimer;
  private long fetchedRowCount;
  private long fetchedBytes;
  private int fetchCount;
  private List<T> page = new ArrayList<>();
  private long pageBytes;
  private @Nullable CompletableFuture<List<T>> request;

  /** Validates the arguments, on any thread. */
  public MergedScan(
      ClientEngine engine,
      int partitionCount,
      String prefix,
      ScanOptions options,
      OperationFactory operationFactory,
      Function<Result, Page<T>> decoder) {
    this.engine = engine;
    this.memory = engine.getRuntime().scanMemory();
    this.prefix = Operations.encodeText("prefix", prefix);
    this.pageSize = options.getPageSize();
    this.operationFactory = operationFactory;
    this.decoder = decoder;
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    this.keyOrder = options.isReverse() ? ascending.reversed() : ascending;
    this.readyCursors = new PriorityQueue<>(Comparator.comparing(Cursor::getNextKey, keyOrder));
    this.lastKey = Operations.encodeText("startAfter", options.getStartAfter());
    this.remainingCount = options.getLimit();
    int onlyPartition =
        OperationValidator.validateOperation(
            operationFactory.createOperation(this.prefix, lastKey, pageSize), partitionCount);
    if (onlyPartition != OperationValidator.ANY_PARTITION) {
      unreadCursors.add(new Cursor(onlyPartition));
    } else {
      for (int partition = 0; partition < partitionCount; partition++) {
        unreadCursors.add(new Cursor(partition));
      }
    }
    computeFetchLimits();
  }

  private void computeFetchLimits() {
    cursorCount = Math.max(1, unreadCursors.size());
    maxFetchSize =
        (int)
            Math.min(
                pageSize,
                getSpareRowCount() + Math.min(remainingCount, MAX_BUFFERED_ROWS) / cursorCount);
  }

  /** Few partitions have even one of the rows of a scan whose limit is far below their count. */
  private int getSpareRowCount() {
    return remainingCount <= cursorCount / 16 ? 2 : 4;
  }

  /** Leaves out the partitions that {@code filter} rejects. Call it before the first read. */
  public void retainPartitions(IntPredicate filter) {
    unreadCursors =
        new ArrayDeque<>(
            unreadCursors.stream().filter(cursor -> filter.test(cursor.partition)).toList());
    computeFetchLimits();
  }

  /**
   * Ends a scan of keys one row after its keys and values have reached {@code maxBytes}. Call it
   * before the first read.
   */
  public void limitBytes(int maxBytes) {
    remainingBytes = maxBytes;
    roundValueBytes = cursorCount == 1 ? 0 : 2 * maxBytes;
  }

  /** Returns the partitions of the scan. Call it before the first read. */
  public BitSet listPartitions() {
    BitSet partitions = new BitSet();
    unreadCursors.forEach(cursor -> partitions.set(cursor.partition));
    return partitions;
  }

  /** Completes {@code future} with the next rows, or with none at the end. */
  public void readPage(CompletableFuture<List<T>> future) {
    request = future;
    idleCheckCount = 0;
    advanceScan();
  }

  /** Adds all remaining rows to {@code rows}, and completes {@code future} with it. */
  public void readAll(List<T> rows, CompletableFuture<List<T>> future) {
    CompletableFuture<List<T>> nextPage = new CompletableFuture<>();
    Futures.addCallbacks(future, unused -> {}, failure -> nextPage.cancel(false));
    Futures.addCallbacks(
        nextPage,
        newRows -> {
          if (rows.addAll(newRows)) {
            engine.getLoop().execute(() -> readAll(rows, future));
          } else {
            future.complete(rows);
          }
        },
        future::completeExceptionally);
    readPage(nextPage);
  }

  private void advanceScan() {
    CompletableFuture<List<T>> future = request;
    if (future == null || future.isDone()) {
      return;
    }
    while (!isPageFull() && unreadCursors.isEmpty() && fetchCount == 0 && !readyCursors.isEmpty()) {
      takeRow(readyCursors.remove());
    }
    if (isPageFull() || (unreadCursors.isEmpty() && fetchCount == 0)) {
      if (future.complete(page)) {
        page = new ArrayList<>();
        pageBytes = 0;
      }
      if (remainingCount == 0) {
        dropRows();
      }
      reportUsage(bufferedBytes + pageBytes);
      return;
    }
    if (fetchCount == 0 && remainingCount > cursorCount) {
      selectCursorsWithFewRows();
    }
    if (fetchCount == 0 && roundValueBytes > 0) {
      if (unreadCursors.element().droppedKey != null) {
        selectCursorsWithDeferredValues();
      }
      int shareCount = Math.max(unreadCursors.size(), Math.min(cursorCount, 2 * LOOKAHEAD_COUNT));
      fetchValueBytes = Math.max(1, roundValueBytes / shareCount);
    }
    while (fetchCount < MAX_CONCURRENT_FETCHES && !unreadCursors.isEmpty()) {
      List<Cursor> cursors = new ArrayList<>(List.of(unreadCursors.remove()));
      fetchCount++;
      Operation operation =
          operationFactory.createOperation(
              prefix,
              cursors.get(0).getStartAfter(),
              (int) Math.min(computeFetchSize(), remainingCount));
      engine.startCall(
          cursors.get(0).partition,
          operation instanceof Operation.Scan scan
              ? completeFetch(scan.withResumeKeyAccepted(), cursors)
              : operation,
          Call.Priority.WINDOWED,
          result -> handleResult(cursors, result));
    }
  }

  /** Only a scan of one partition without a limit on its values returns every large value. */
  private Operation completeFetch(Operation.Scan scan, List<Cursor> cursors) {
    Cursor first = cursors.get(0);
    if (roundValueBytes == 0) {
      return first.droppedKey == null ? addCursorsOfSameNode(scan, cursors) : scan;
    }
    return first.awaitsLargeValue
        ? scan.withLimits(1, 0)
        : addCursorsOfSameNode(scan.withLimits(scan.limit(), fetchValueBytes), cursors);
  }

  /**
   * Moves the cursors of the next deferred values to {@link #unreadCursors}: so many that each
   * one's share of the round is four times the largest such value of the last round.
   */
  private void selectCursorsWithDeferredValues() {
    int lookaheadCount =
        maxDeferredValueBytes == 0
            ? LOOKAHEAD_COUNT
            : Math.max(LOOKAHEAD_COUNT, roundValueBytes / 4 / maxDeferredValueBytes);
    maxDeferredValueBytes = 0;
    List<Cursor> skipped = new ArrayList<>();
    for (long count = 1;
        count < remainingCount && unreadCursors.size() < lookaheadCount && !readyCursors.isEmpty();
        count++) {
      Cursor cursor = readyCursors.remove();
      (cursor.rows.isEmpty() && !cursor.awaitsLargeValue ? unreadCursors : skipped).add(cursor);
    }
    readyCursors.addAll(skipped);
  }

  /** Moves unread cursors with the first one's primary to {@code cursors}, and into the scan. */
  private Operation addCursorsOfSameNode(Operation.Scan scan, List<Cursor> cursors) {
    RouteTable routes = engine.getRoutes();
    int primary = routes.getPrimary(cursors.get(0).partition);
    List<Operation.Scan.PartitionStart> starts = new ArrayList<>();
    int byteCount = 0;
    for (int count = unreadCursors.size(); count > 0 && byteCount < MAX_REQUEST_BYTES; count--) {
      Cursor cursor = unreadCursors.remove();
      if (routes.getPrimary(cursor.partition) == primary) {
        cursors.add(cursor);
        starts.add(new Operation.Scan.PartitionStart(cursor.partition, cursor.getStartAfter()));
        byteCount += cursor.getStartAfter().length;
      } else {
        unreadCursors.add(cursor);
      }
    }
    return scan.withStarts(scan.startAfter(), starts);
  }

  /** Returns the row count at which a fetch from every partition fills half of the buffer. */
  private int computeFetchSize() {
    if (roundValueBytes > 0) {
      return maxFetchSize; // The nodes limit the bytes.
    }
    long meanRowBytes = 1 + fetchedBytes / Math.max(1, fetchedRowCount);
    return (int) Math.min(maxFetchSize, 1 + getBufferLimitBytes() / 2 / cursorCount / meanRowBytes);
  }

  /** Moves the cursors that have less than half of a fetch buffered to {@link #unreadCursors}. */
  private void selectCursorsWithFewRows() {
    int minRowCount = computeFetchSize() / 2;
    Predicate<Cursor> hasFewRows =
        cursor -> cursor.hasMore && cursor.droppedKey == null && cursor.rows.size() < minRowCount;
    readyCursors.stream().filter(hasFewRows).forEach(unreadCursors::add);
    readyCursors.removeIf(hasFewRows);
  }

  private boolean isPageFull() {
    return remainingCount == 0
        || page.size() >= pageSize
        || pageBytes >= MAX_PAGE_BYTES
        || (pageBytes >= FREE_BYTES && pageBytes > reportedBytes + memory.getFreeBytes());
  }

  private long getBufferLimitBytes() {
    return Math.min(
        MAX_BUFFERED_BYTES,
        Math.max(FREE_BYTES, reportedBytes + memory.getFreeBytes() - pageBytes));
  }

  private void reportUsage(long byteCount) {
    long newReportedBytes = byteCount > FREE_BYTES ? byteCount : 0;
    if (newReportedBytes != reportedBytes) {
      memory.addUsage(newReportedBytes - reportedBytes);
      reportedBytes = newReportedBytes;
    }
    if (reportedBytes > 0 && idleTimer == null) {
      idleTimer = engine.getLoop().schedule(IDLE_CHECK_NANOS, this::checkIdleness);
    } else if (reportedBytes == 0 && idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
    }
  }

  private void checkIdleness() {
    idleTimer = null;
    boolean idle = fetchCount == 0 && Objects.requireNonNull(request).isDone();
    int maxIdleChecks = memory.getFreeBytes() < memory.getUsedBytes() ? 1 : MAX_IDLE_CHECKS;
    if (idle && ++idleCheckCount > maxIdleChecks) {
      dropRows();
      reportUsage(0);
    } else {
      reportUsage(reportedBytes);
    }
  }

  /** Each cursor keeps its next key, so the order of {@link #readyCursors} stays valid. */
  private void dropRows() {
    for (Collection<Cursor> cursors : List.of(readyCursors, unreadCursors)) {
      for (Cursor cursor : cursors) {
        if (!cursor.rows.isEmpty()) {
          cursor.droppedKey = cursor.rows.element().key();
          cursor.rows.clear();
          cursor.resumeKey = null;
        }
      }
    }
    bufferedBytes = 0;
  }

  private void takeRow(Cursor cursor) {
    Row<T> row = cursor.rows.poll();
    if (row == null) {
      unreadCursors.add(cursor);
      return;
    }
    page.add(row.value());
    pageBytes += row.getByteCount();
    bufferedBytes -= row.getByteCount();
    lastKey = row.key();
    remainingBytes -= row.getByteCount();
    remainingCount = Math.min(remainingCount - 1, remainingBytes > 0 ? Long.MAX_VALUE : 1);
    enqueueCursor(cursor);
  }

  private void handleResult(List<Cursor> cursors, Result result) {
    fetchCount--;
    List<? extends Result> pages =
        result instanceof Result.KeyPages batch ? batch.pages() : List.of(result);
    int readCount = 0;
    try {
      for (; readCount < pages.size(); readCount++) {
        storePage(cursors.get(readCount), decoder.apply(pages.get(readCount)));
      }
    } catch (TenureException failure) {
      Objects.requireNonNull(request).completeExceptionally(failure);
    }
    unreadCursors.addAll(cursors.subList(readCount, cursors.size()));
    advanceScan();
  }

  private void storePage(Cursor cursor, Page<T> fetched) {
    byte[] awaitedKey = cursor.droppedKey;
    cursor.droppedKey = fetched.deferredKey().length == 0 ? null : fetched.deferredKey();
    cursor.hasMore = fetched.hasMore();
    if (fetched.resumeKey().length > 0) {
      cursor.resumeKey = fetched.resumeKey();
    }
    cursor.awaitsLargeValue =
        awaitedKey != null && cursor.droppedKey != null && fetched.rows().isEmpty();
    long limitBytes = getBufferLimitBytes();
    for (Row<T> row : fetched.rows()) {
      fetchedRowCount++;
      fetchedBytes += row.getByteCount();
      boolean awaited = awaitedKey != null && keyOrder.compare(row.key(), awaitedKey) <= 0;
      if (awaited) {
        maxDeferredValueBytes = Math.max(maxDeferredValueBytes, row.valueBytes());
      }
      if (bufferedBytes + row.getByteCount() > limitBytes && !awaited) {
        cursor.droppedKey = row.key();
        break;
      }
      cursor.rows.add(row);
      bufferedBytes += row.getByteCount();
    }
    reportUsage(bufferedBytes + pageBytes);
    enqueueCursor(cursor);
  }

  private void enqueueCursor(Cursor cursor) {
    if (!cursor.rows.isEmpty() || cursor.droppedKey != null) {
      readyCursors.add(cursor);
    } else if (cursor.hasMore) {
      unreadCursors.add(cursor);
    }
  }
}
