package io.tenure.client.consumer;

import java.util.List;

/**
 * A fixed set of a consumer's partitions, which one instance owns at a time.
 *
 * @param index from 0 to at most 63
 * @param fencingToken larger than that of every earlier owner of the shard
 */
public record AssignedShard(int index, long fencingToken, List<Integer> partitions) {}
