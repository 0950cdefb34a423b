package io.tenure.core.rebuild;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Limits a node's concurrent downloads. Urgent ones go first and have slots that the others cannot
 * take. The others slow down as the node's syncs do.
 */
final class DownloadScheduler {
  private static final int MAX_DOWNLOADS = 16;
  private static final int MAX_DOWNLOADS_WITH_URGENT = 48;

  /** Downloads wait for this many times the journal's sync latency per MiB. */
  private static final int SYNC_LATENCIES_PER_MEBIBYTE = 4;

  /** Keeps the rate at 5 MiB/s or more. */
  private static final long MAX_SYNC_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Set<Download> activeDownloads = new LinkedHashSet<>();
  private final LinkedHashSet<Download> waitingDownloads = new LinkedHashSet<>();
  private long nextWriteNanos;

  /**
   * Returns when a download may store the {@code chunkBytes} that it has received. Several senders
   * can saturate one receiver, whose in-sync replicas then delay commits and get evicted.
   */
  long reserveWrite(int chunkBytes, long syncLatencyNanos, long nowNanos) {
    long nanosPerMebibyte =
        SYNC_LATENCIES_PER_MEBIBYTE * Math.min(syncLatencyNanos, MAX_SYNC_LATENCY_NANOS);
    nextWriteNanos = Math.max(nextWriteNanos, nowNanos) + ((nanosPerMebibyte * chunkBytes) >> 20);
    return nextWriteNanos;
  }

  /** Queues {@code download}, or changes its priority if it is known already. */
  void addDownload(Download download, boolean urgent) {
    download.setUrgent(urgent);
    if (activeDownloads.contains(download)) {
      return;
    }
    if (urgent) {
      waitingDownloads.addFirst(download);
    } else {
      waitingDownloads.add(download);
    }
    startDownloads();
  }

  void removeDownload(Download download) {
    waitingDownloads.remove(download);
    activeDownloads.remove(download);
    startDownloads();
  }

  private void startDownloads() {
    while (!waitingDownloads.isEmpty()
        && activeDownloads.size()
            < (waitingDownloads.getFirst().isUrgent()
                ? MAX_DOWNLOADS_WITH_URGENT
                : MAX_DOWNLOADS)) {
      Download download = waitingDownloads.removeFirst();
      activeDownloads.add(download);
      download.start();
    }
  }
}
