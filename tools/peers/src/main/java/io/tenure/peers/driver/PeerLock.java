package io.tenure.peers.driver;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A grant that its holder releases within one lease period, so its expiry is not tracked. */
public final class PeerLock implements HeldLock {
  private final long token;
  private final Supplier<CompletableFuture<Reply>> releaseCall;
  private volatile boolean released;

  public PeerLock(long token, Supplier<CompletableFuture<Reply>> releaseCall) {
    this.token = token;
    this.releaseCall = releaseCall;
  }

  @Override
  public long getToken() {
    return token;
  }

  @Override
  public boolean isHeld() {
    return !released;
  }

  @Override
  public CompletableFuture<Reply> release() {
    released = true;
    return releaseCall.get();
  }

  @Override
  public CompletableFuture<Reply> putFenced(String key, byte[] value) {
    throw PeerClient.createUnsupportedException("fenced writes");
  }

  @Override
  public void abandon() {
    throw PeerClient.createUnsupportedException("abandoned locks");
  }

  @Override
  public void onLost(Runnable listener) {}

  @Override
  public void onRenewed(LongConsumer listener) {}
}
