package io.tenure.core.store;

/** An estimate of what one replica's state takes, without its history. */
public record ReplicaSize(long diskBytes, long heapBytes) {
  public static final ReplicaSize NONE = new ReplicaSize(0, 0);
}
