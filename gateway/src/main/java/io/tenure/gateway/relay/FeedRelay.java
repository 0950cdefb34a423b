package io.tenure.gateway.relay;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A gateway's shared feed streams. Every method runs on its event loop.
 *
 * <p>Each reader keeps its own connection to the node, which authorizes its filter, checks its
 * cursor and serves its backlog. Only the subscriptions that the node hands off continue here, and
 * they return to the node on any doubt.
 */
public final class FeedRelay {
  /** The address tells apart the nodes of two sites that have one id. */
  private record Key(int nodeId, Address address, FeedFilter filter) {}

  /** The account of the recent frames of all shared streams. */
  final MemoryAccount memory;

  final ByteWriter buffer = new ByteWriter();

  private final Map<Key, SharedFeed> feedsByKey = new LinkedHashMap<>();
  private final Runnable relayedFrameCounter;

  /** {@code relayedFrameCounter} runs for each frame that a reader gets from a shared stream. */
  public FeedRelay(MemoryAccount memory, Runnable relayedFrameCounter) {

    this.memory = memory;
    this.relayedFrameCounter = relayedFrameCounter;
  }

  /** Adds a reader that has sent {@code open} to a node, until {@link FeedMember#close}. */
  public FeedMember addReader(
      ReaderStream stream, MemoryAccount readerMemory, int nodeId, Address address, FeedOpen open) {
    SharedFeed feed =
        feedsByKey.computeIfAbsent(
            new Key(nodeId, address, open.filter()),
            key -> new SharedFeed(this, open, () -> feedsByKey.remove(key)));
    FeedMember member = new FeedMember(stream, readerMemory, feed);
    feed.addMember(member);
    return member;
  }

  /** Call it every 100 ms. Timeouts count ticks, so a pause of this process expires none. */
  public void handleTick() {
    List.copyOf(feedsByKey.values()).forEach(SharedFeed::handleTick);
  }

  /** Returns the number of node connections that readers share. */
  public int countSharedStreams() {
    return (int) feedsByKey.values().stream().filter(SharedFeed::isReady).count();
  }

  void countRelayedFrame() {
    relayedFrameCounter.run();
  }
}
