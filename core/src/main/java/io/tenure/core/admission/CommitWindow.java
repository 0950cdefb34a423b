package io.tenure.core.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;

/** The limit on the uncommitted bytes of a node's primaries. */
public final class CommitWindow {
  private final long maxBytes;
  private final List<DoubleSupplier> backlogSources = new ArrayList<>();
  private long limitBytes;

  public CommitWindow(long maxBytes) {
    this.maxBytes = maxBytes;
    this.limitBytes = maxBytes;
  }

  /**
   * Lets a backlog of background work, such as compaction, slow the writes that cause it. {@code
   * source} is read on the event loop at every tick and must not block. It returns 0 while the work
   * keeps up, and rises to 1, at which bulk writes stop.
   */
  public void addBacklogSource(DoubleSupplier source) {
    backlogSources.add(source);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public void handleTick() {
    double backlog = 0;
    for (DoubleSupplier source : backlogSources) {
      backlog = Math.max(backlog, source.getAsDouble());
    }
    limitBytes = (long) (maxBytes * (1 - Math.min(backlog, 1)));
  }
}
