package io.tenure.client.internal.keys;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Supplies a client's {@link Writes}, which exist from its first connection on. */
public interface WritesProvider {
  /** Starts {@code write}, whose keys and values take {@code byteCount} bytes, now or later. */
  <T> CompletableFuture<T> submitWrite(int byteCount, Function<Writes, CompletableFuture<T>> write);
}
