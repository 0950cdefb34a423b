package io.tenure.client.consumer;

import io.tenure.client.FeedLag;
import java.util.List;
import java.util.Optional;

/**
 * The progress of one shard of a named consumer.
 *
 * @param owner the label of the instance that owns the shard
 */
public record ShardStatus(
    int index, List<Integer> partitions, Optional<String> owner, FeedLag lag) {}
