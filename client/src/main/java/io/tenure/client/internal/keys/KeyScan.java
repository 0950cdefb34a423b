package io.tenure.client.internal.keys;

import io.tenure.client.KeyValue;
import io.tenure.client.Scan;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.support.Futures;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The user's side of a scan of keys. */
public final class KeyScan implements Scan {
  private final ClientEngine engine;
  private final MergedScan<KeyValue> merge;
  private CompletableFuture<List<KeyValue>> lastPage = CompletableFuture.completedFuture(List.of());
  private CompletableFuture<List<KeyValue>> lastDelivery = lastPage;

  public KeyScan(ClientEngine engine, MergedScan<KeyValue> merge) {
    this.engine = engine;
    this.merge = merge;
  }

  @Override
  public List<KeyValue> nextPage() {
    lastDelivery = requestPage();
    return Futures.await(lastDelivery);
  }

  @Override
  public CompletableFuture<List<KeyValue>> nextPageAsync() {
    lastDelivery = engine.publish(requestPage());
    return lastDelivery;
  }

  @Override
  public Iterator<KeyValue> iterator() {
    return Stream.generate(this::nextPage)
        .takeWhile(page -> !page.isEmpty())
        .flatMap(List::stream)
        .iterator();
  }

  private CompletableFuture<List<KeyValue>> requestPage() {
    if (!lastDelivery.isDone()) {
      throw new IllegalStateException("the previous page of this scan is not complete");
    }
    // A page whose future the user cancelled is delivered again.
    if (!lastDelivery.isCompletedExceptionally() || lastPage.isCompletedExceptionally()) {
      CompletableFuture<List<KeyValue>> page = new CompletableFuture<>();
      engine.getLoop().execute(() -> merge.readPage(page));
      lastPage = page;
    }
    return lastPage;
  }
}
