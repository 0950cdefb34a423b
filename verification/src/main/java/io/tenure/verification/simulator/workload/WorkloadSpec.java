package io.tenure.verification.simulator.workload;

import java.util.Set;

/**
 * The intensity of a {@link Workload}.
 *
 * @param keyCount the number of keys per namespace and partition
 * @param lockCount the number of locks per namespace
 * @param maxThinkMillis the longest delay between two steps of an actor
 */
public record WorkloadSpec(
    int clientCount,
    int keyCount,
    int lockCount,
    int maxThinkMillis,
    int maxValueBytes,
    int maxLeaseMillis,
    Set<Activity> activities) {}
