package io.tenure.cli.local;

/**
 * The memory of one node. The rest of the node's share is left to socket buffers and the page
 * cache.
 */
record MemoryPlan(long heapBytes, long stateMemoryBytes) {
  static final long MANAGER_HEAP_BYTES = 512L << 20;

  /** A heap of 1 GiB, and the direct buffers of its queued frames. */
  static final long GATEWAY_BYTES = 1536L << 20;

  private static final long MANAGER_BYTES = MANAGER_HEAP_BYTES + (128L << 20);
  private static final long MIN_NODE_BYTES = 512L << 20;

  static final long MAX_HEAP_BYTES = 8L << 30;

  /** Divides {@code hostBytes} equally among {@code nodeCount} nodes, after the manager's part. */
  static MemoryPlan divideMemory(long hostBytes, int nodeCount, boolean hasManager) {
    long nodeBytes = (hostBytes - (hasManager ? MANAGER_BYTES : 0)) / nodeCount;
    if (nodeBytes < MIN_NODE_BYTES) {
      throw new IllegalArgumentException(
          "the host's memory of %d MiB leaves %d MiB for each of %d nodes; the minimum is %d MiB"
              .formatted(
                  hostBytes >> 20, Math.max(0, nodeBytes) >> 20, nodeCount, MIN_NODE_BYTES >> 20));
    }
    return new MemoryPlan(Math.min(MAX_HEAP_BYTES, nodeBytes / 8 * 3), nodeBytes / 6);
  }
}
