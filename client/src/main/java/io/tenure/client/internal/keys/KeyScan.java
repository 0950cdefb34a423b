package io.tenure.client.internal.keys;

import io.tenure.client.KeyValue;
import io.tenure.client.Scan;
import io.tenure.client.ScanOptions;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The user's side of a scan of keys. */
public final class KeyScan implements Scan {
  private final ClientEngine engine;
  private final Consumer<CompletableFuture<List<KeyValue>>> pageReader;
  private CompletableFuture<List<KeyValue>> lastPage = CompletableFuture.completedFuture(List.of());
  private CompletableFuture<List<KeyValue>> lastDelivery = lastPage;

  /** The iterator that has taken over this scan. A failed page ends its ownership. */
  private @Nullable Iterator<KeyValue> owner;

  public KeyScan(ClientEngine engine, MergedScan<KeyValue> merge) {
    this(engine, merge::readPage);
  }

  /** {@code pageReader} runs on the event loop, and completes its argument with the next page. */
  public KeyScan(ClientEngine engine, Consumer<CompletableFuture<List<KeyValue>>> pageReader) {
    this.engine = engine;
    this.pageReader = pageReader;
  }

  /** Creates the merge of the keys that start with {@code prefix}. */
  public static <T> MergedScan<T> createMerge(
      ClientEngine engine,
      int partitionCount,
      String prefix,
      ScanOptions options,
      Function<Result, MergedScan.Page<T>> decoder) {
    byte[] endBefore = Operations.encodeText("endBefore", options.getEndBefore());
    MergedScan.OperationFactory factory =
        (prefixBytes, startAfter, limit) ->
            new Operation.Scan(
                prefixBytes,
                startAfter,
                limit,
                endBefore,
                options.isReverse(),
                List.of(),
                /* skipsDueKeys= */ true);
    return new MergedScan<>(engine, partitionCount, prefix, options, factory, decoder);
  }

  @Override
  public List<KeyValue> nextPage() {
    checkNotIterated();
    return awaitPage();
  }

  @Override
  public CompletableFuture<List<KeyValue>> nextPageAsync() {
    checkNotIterated();
    lastDelivery = engine.publish(requestPage());
    return lastDelivery;
  }

  @Override
  public Iterator<KeyValue> iterator() {
    checkNotIterated();
    Iterator<KeyValue> iterator = new EntryIterator();
    owner = iterator;
    return iterator;
  }

  private void checkNotIterated() {
    if (owner != null) {
      throw new IllegalStateException(
          "this scan already has an iterator or a stream, which holds entries that no other can"
              + " return; start a new scan");
    }
  }

  private List<KeyValue> awaitPage() {
    lastDelivery = requestPage();
    return Futures.await(lastDelivery);
  }

  private CompletableFuture<List<KeyValue>> requestPage() {
    if (!lastDelivery.isDone()) {
      throw new IllegalStateException("the previous page of this scan is not complete");
    }
    if (lastPage.isCompletedExceptionally() || isLastPageDelivered()) {
      CompletableFuture<List<KeyValue>> page = new CompletableFuture<>();
      engine.submitInOrder(() -> pageReader.accept(page));
      lastPage = page;
    }
    return lastPage;
  }

  /** A page whose future the user has cancelled or completed is delivered again. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isLastPageDelivered() {
    return lastPage.isDone()
        && !lastPage.isCompletedExceptionally()
        && !lastDelivery.isCompletedExceptionally()
        && lastDelivery.join() == lastPage.join();
  }

  private final class EntryIterator implements Iterator<KeyValue> {
    private Iterator<KeyValue> entries = Collections.emptyIterator();
    private boolean finished;

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean hasNext() {
      if (!entries.hasNext() && !finished) {
        if (owner != this) {
          checkNotIterated();
        }
        owner = null;
        entries = awaitPage().iterator();
        owner = this;
        finished = !entries.hasNext();
      }
      return !finished;
    }

    @Override
    public KeyValue next() {
      if (!hasNext()) {
        throw new NoSuchElementException("the scan has ended");
      }
      return entries.next();
    }
  }
}
