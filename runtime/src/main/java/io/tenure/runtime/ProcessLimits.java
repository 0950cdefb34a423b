package io.tenure.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The limits on this process, and each node's equal share of them. Thread-safe. */
public final class ProcessLimits {
  private static final int MAX_ASSUMED_DESCRIPTORS = 1 << 20;

  /** The number of files and sockets that may be open at a time. */
  public static final int MAX_DESCRIPTORS =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
              && system.getMaxFileDescriptorCount() > 0
          ? (int) Math.min(system.getMaxFileDescriptorCount(), MAX_ASSUMED_DESCRIPTORS)
          : MAX_ASSUMED_DESCRIPTORS;

  /** The heap of the whole process. A node's budgets follow {@link #getHeapShareBytes}. */
  public static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private static int nodeCount = 1;
  private static boolean shareRead;

  private ProcessLimits() {}

  /**
   * Sets the number of nodes in this process, which is 1 by default.
   *
   * @throws IllegalStateException if a share has been read, because constants are derived from it
   */
  public static synchronized void setNodeCount(int count) {
    if (shareRead && count != nodeCount) {
      throw new IllegalStateException(
          "cannot set nodeCount to %d after a share was read for %d".formatted(count, nodeCount));
    }
    nodeCount = count;
  }

  public static synchronized int getNodeCount() {
    shareRead = true;
    return nodeCount;
  }

  public static long getHeapShareBytes() {
    return MAX_HEAP_BYTES / getNodeCount();
  }

  public static int getDescriptorShare() {
    return MAX_DESCRIPTORS / getNodeCount();
  }
}
