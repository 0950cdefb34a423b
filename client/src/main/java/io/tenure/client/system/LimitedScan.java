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
   * Reads keys up to the limit of {@code options}, and at most one after their values have reached
   * {@code maxValueBytes}. The result completes on the client's event loop, and failing it stops
   * the scan.
   */
  public static CompletableFuture<List<KeyValue>> readEntries(
      TenureClient client, String prefix, ScanOptions options, int maxValueBytes) {
    ClientEngine engine = Clients.getEngine(client);
    MergedScan<KeyValue> merge =
        KeyScan.createMerge(
            engine, client.getPartitionCount(), prefix, options, Results::toKeyPage);
    merge.limitValueBytes(maxValueBytes);
    CompletableFuture<List<KeyValue>> entries = new CompletableFuture<>();
    engine.getLoop().execute(() -> merge.readAll(new ArrayList<>(), entries));
    return entries;
  }
}
