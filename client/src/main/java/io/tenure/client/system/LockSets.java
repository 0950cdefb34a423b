package io.tenure.client.system;

import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.hold.LockSetAcquisition;
import io.tenure.client.internal.hold.LockSetHold;
import io.tenure.client.internal.support.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Acquires lock sets for a gateway whose callers keep their own holds. */
public final class LockSets {
  private LockSets() {}

  /**
   * Blocks for a set. Once {@code interruption} completes, the locks so far are released and its
   * value is thrown.
   *
   * @param cancellable whether another server may end the leases by their secret, in which case the
   *     acquisition must not start again
   */
  public static LockSet acquireAll(
      TenureClient client,
      Map<String, LockMode> modesByName,
      LockOptions options,
      boolean cancellable,
      CompletableFuture<? extends TenureException> interruption) {
    ClientEngine engine = Clients.getEngine(client);
    LockSetAcquisition acquisition =
        new LockSetAcquisition(engine, client.getPartitionCount(), modesByName, options);
    if (cancellable) {
      acquisition.disableRestarts();
    }
    CompletableFuture<LockSet> result =
        Clients.getInvoker(client).submitTask(0, acquisition.getFuture(), acquisition::start);
    var unused = interruption.thenAcceptAsync(acquisition::interruptAcquisition, engine.getLoop());
    return Futures.await(result);
  }

  /** Frees the client's memory and timers of {@code locks}, which stay held by the caller. */
  public static void discardLocalState(TenureClient client, LockSet locks) {
    Clients.getEngine(client).getLoop().execute(((LockSetHold) locks)::discardLeases);
  }
}
