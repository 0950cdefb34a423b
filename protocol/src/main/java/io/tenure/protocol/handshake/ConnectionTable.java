package io.tenure.protocol.handshake;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.access.Principal;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits a number of connections. At the limit, a new one replaces one of the principal that has
 * the most: first one that has sent no frame, then the longest idle. Like a cache with approximate
 * LRU eviction, it compares only a sample.
 */
final class ConnectionTable {
  private static final int SAMPLE_SIZE = 32;

  /** A prime above any table size, so that the samples visit every index. */
  private static final int SAMPLE_STRIDE = 1_000_000_007;

  /** A connection that was used more recently gives way only to a principal that has fewer. */
  static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final int maxCount;
  private final String limitDescription;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Integer> countsByPrincipal = new HashMap<>();
  private final Comparator<Entry> evictionOrder =
      Comparator.comparingInt((Entry entry) -> -countConnections(entry.principal))
          .thenComparing(entry -> entry.used)
          .thenComparingLong(entry -> entry.lastUseNanos);
  private int sampleIndex;

  /**
   * @param limitDescription says what determines {@code maxCount}
   */
  ConnectionTable(EventLoop loop, int maxCount, String limitDescription) {
    this.loop = loop;
    this.maxCount = maxCount;
    this.limitDescription = limitDescription;
  }

  /** Returns null if there is room for {@code connection}, for which another may be closed. */
  @Nullable Refusal makeRoom(Connection connection) {
    // A handler that closes its own connection reports nothing, so each addition looks for two.
    Entry victim = null;
    for (int count = entries.size() < maxCount ? 2 : SAMPLE_SIZE;
        count > 0 && !entries.isEmpty();
        count--) {
      sampleIndex = (sampleIndex + SAMPLE_STRIDE) % entries.size();
      Entry entry = entries.get(sampleIndex);
      if (!entry.connection.isOpen()) {
        entry.remove();
      } else if (victim == null || evictionOrder.compare(entry, victim) < 0) {
        victim = entry;
      }
    }
    if (entries.size() < maxCount) {
      return null;
    }
    String description = "the limit of %d connections, %s".formatted(maxCount, limitDescription);
    if (victim == null
        || (victim.used
            && loop.getNanos() - victim.lastUseNanos < MIN_IDLE_NANOS
            && countConnections(victim.principal)
                <= countConnections(Principal.getPeer(connection).getName()) + 1)) {
      return new Refusal(ErrorCode.UNAVAILABLE, "this server has reached " + description);
    }
    victim.connection.close();
    victim.onClose(CloseReason.RESET, "closed at " + description);
    return null;
  }

  /** Counts {@code connection} until it closes, and returns the handler that it must use. */
  Entry addConnection(Connection connection, ConnectionHandler handler) {
    return new Entry(connection, handler);
  }

  private int countConnections(String principal) {
    return countsByPrincipal.getOrDefault(principal, 0);
  }

  /** Notes the use of one connection, and passes its events on. */
  final class Entry implements ConnectionHandler {
    private static final int REMOVED = -1;

    private final Connection connection;
    private final ConnectionHandler delegate;
    private final String principal;
    private int index = entries.size();
    private long lastUseNanos = loop.getNanos();
    private boolean used;

    private Entry(Connection connection, ConnectionHandler delegate) {
      this.connection = connection;
      this.delegate = delegate;
      this.principal = Principal.getPeer(connection).getName();
      entries.add(this);
      countsByPrincipal.merge(principal, 1, Integer::sum);
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      used = true;
      if (entries.size() > maxCount / 2) {
        lastUseNanos = loop.getNanos();
      }
      delegate.onFrame(type, body);
    }

    @Override
    public void onWritable() {
      delegate.onWritable();
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      remove();
      delegate.onClose(reason, detail);
    }

    void remove() {
      if (index != REMOVED) {
        Entry last = entries.remove(entries.size() - 1);
        if (index < entries.size()) {
          last.index = index;
          entries.set(index, last);
        }
        index = REMOVED;
        countsByPrincipal.computeIfPresent(
            principal, (name, count) -> count == 1 ? null : count - 1);
      }
    }
  }
}
