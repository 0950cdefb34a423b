package io.tenure.client.system;

import io.tenure.client.KeyValue;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.keys.KeyScan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one page of a listing, whose next page starts a new scan. */
public final class LimitedScan {
  private LimitedScan() {}

  /**
   * Reads keys up to the limit of {@code options}, and at most one after they and their values have
   * reached {@code maxBytes}. The result completes on the client's event loop, and failing it stops
   * the scan.
   */
  public static CompletableFuture<List<KeyValue>> readEntries(
      TenureClient client, String prefix, ScanOptions options, int maxBytes) {
    ClientEngine engine = Clients.getEngine(client);
    MergedScan<KeyValue> merge =
        KeyScan.createMerge(
            engine, client.getPartitionCount(), prefix, options, Results::toKeyPage);
    merge.limitBytes(maxBytes);
    CompletableFuture<List<KeyValue>> entries = new CompletableFuture<>();
    engine.submitInOrder(() -> merge.readAll(new ArrayList<>(), entries));
    return entries;
  }
}
