package io.tenure.client.internal.support;

import io.tenure.client.ClientStatistics;
import io.tenure.runtime.Address;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The thread-safe source of {@link ClientStatistics}. A call that succeeds at once touches no
 * counter.
 */
public final class ClientCounters {
  public final AtomicLong connectionsReopened = new AtomicLong();
  public final AtomicLong connectionAttempts = new AtomicLong();
  public final AtomicLong mapFetches = new AtomicLong();
  public final AtomicLong retries = new AtomicLong();
  public final AtomicLong redirects = new AtomicLong();
  public final AtomicLong overloadRefusals = new AtomicLong();

  /** The part of {@link #overloadRefusals} that shows this client to start calls too fast. */
  public final AtomicLong excessCalls = new AtomicLong();

  public final AtomicLong renewals = new AtomicLong();
  public final AtomicLong lostHolds = new AtomicLong();
  public final List<CallObserver> callObservers = new CopyOnWriteArrayList<>();
  private final Map<Address, Long> connectionsOpened = new HashMap<>();

  public synchronized void countConnection(Address address) {
    connectionsOpened.merge(address, 1L, Long::sum);
  }

  public synchronized ClientStatistics createSnapshot() {
    Map<String, Long> countsByAddress = new TreeMap<>();
    connectionsOpened.forEach((address, count) -> countsByAddress.put(address.toString(), count));
    return new ClientStatistics(
        Collections.unmodifiableMap(countsByAddress),
        connectionsReopened.get(),
        connectionAttempts.get(),
        mapFetches.get(),
        retries.get(),
        redirects.get(),
        overloadRefusals.get(),
        renewals.get());
  }
}
