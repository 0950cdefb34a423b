package io.tenure.client.internal.call;

import io.tenure.client.ScanOptions;
import io.tenure.client.TenureException;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted listings of partitions, with bounded memory. Runs on the event loop.
 *
 * <p>Rows that exceed the buffer limit are dropped. The partition then keeps only the first dropped
 * key, and is read again when the merge reaches it.
 *
 * <p>The merge stops while it reads. So when one partition has no buffered row left, all that have
 * few are read together.
 */
public final class MergedScan<T> {
  private static final int MAX_CONCURRENT_FETCHES = 32;
  private static final int MAX_BUFFERED_ROWS = 65_536;
  private static final long MAX_BUFFERED_BYTES = 32 << 20;
  private static final long MAX_PAGE_BYTES = 4 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  record Row<T>(byte[] key, int valueBytes, T value) {
    int getByteCount() {
      return key.length + valueBytes;
    }
  }

  public record Page<T>(List<Row<T>> rows, boolean hasMore) {}

  /** Creates the operation that lists one partition. */
  public interface OperationFactory {
    Operation createOperation(byte[] prefix, byte[] startAfter, int limit);
  }

  private final class Cursor {
    final int partition;
    final ArrayDeque<Row<T>> rows = new ArrayDeque<>(0);
    byte @Nullable [] droppedKey;
    boolean hasMore;

    Cursor(int partition) {
      this.partition = partition;
    }

    byte[] getNextKey() {
      return rows.isEmpty() ? Objects.requireNonNull(droppedKey) : rows.element().key();
    }
  }

  private final ClientEngine engine;
  private final byte[] prefix;
  private final int pageSize;
  private final int cursorCount;
  private final int maxFetchSize;
  private final OperationFactory operationFactory;
  private final Function<Result, Page<T>> decoder;
  private final ArrayDeque<Cursor> unreadCursors = new ArrayDeque<>();
  private final PriorityQueue<Cursor> readyCursors =
      new PriorityQueue<>(
          (left, right) -> Arrays.compareUnsigned(left.getNextKey(), right.getNextKey()));
  private byte[] lastKey;
  private long remainingCount;
  private long bufferedBytes;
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
    this.prefix = Operations.encodeText("prefix", prefix);
    this.pageSize = options.getPageSize();
    this.operationFactory = operationFactory;
    this.decoder = decoder;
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
    this.cursorCount = unreadCursors.size();
    this.maxFetchSize =
        (int) Math.min(pageSize, 4 + Math.min(remainingCount, MAX_BUFFERED_ROWS) / cursorCount);
  }

  /** Completes {@code future} with the next rows, or with none at the end. */
  public void readPage(CompletableFuture<List<T>> future) {
    request = future;
    advanceScan();
  }

  /** Adds all remaining rows to {@code rows}, and completes {@code future} with it. */
  public void readAll(List<T> rows, CompletableFuture<List<T>> future) {
    CompletableFuture<List<T>> nextPage = new CompletableFuture<>();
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
      return;
    }
    if (fetchCount == 0 && remainingCount > cursorCount) {
      selectCursorsWithFewRows();
    }
    while (fetchCount < MAX_CONCURRENT_FETCHES && !unreadCursors.isEmpty()) {
      Cursor cursor = unreadCursors.remove();
      fetchCount++;
      byte[] startAfter = cursor.rows.isEmpty() ? lastKey : cursor.rows.getLast().key();
      Operation operation =
          operationFactory.createOperation(
              prefix, startAfter, (int) Math.min(computeFetchSize(), remainingCount));
      engine.startCall(
          cursor.partition,
          operation,
          Call.Priority.WINDOWED,
          result -> handleResult(cursor, result));
    }
  }

  /** Returns the row count at which a fetch from every partition fills half of the buffer. */
  private int computeFetchSize() {
    long meanRowBytes = 1 + fetchedBytes / Math.max(1, fetchedRowCount);
    return (int) Math.min(maxFetchSize, 1 + MAX_BUFFERED_BYTES / 2 / cursorCount / meanRowBytes);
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
    return remainingCount == 0 || page.size() >= pageSize || pageBytes >= MAX_PAGE_BYTES;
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
    remainingCount--;
    enqueueCursor(cursor);
  }

  private void handleResult(Cursor cursor, Result result) {
    fetchCount--;
    try {
      storePage(cursor, decoder.apply(result));
    } catch (TenureException failure) {
      unreadCursors.add(cursor);
      Objects.requireNonNull(request).completeExceptionally(failure);
    }
    advanceScan();
  }

  private void storePage(Cursor cursor, Page<T> fetched) {
    byte[] awaitedKey = cursor.droppedKey;
    cursor.droppedKey = null;
    cursor.hasMore = fetched.hasMore();
    for (Row<T> row : fetched.rows()) {
      fetchedRowCount++;
      fetchedBytes += row.getByteCount();
      boolean awaited = awaitedKey != null && Arrays.compareUnsigned(row.key(), awaitedKey) <= 0;
      if (bufferedBytes >= MAX_BUFFERED_BYTES && !awaited) {
        cursor.droppedKey = row.key();
        break;
      }
      cursor.rows.add(row);
      bufferedBytes += row.getByteCount();
    }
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
