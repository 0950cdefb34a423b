package io.tenure.verification.simulator.fault;

/**
 * The intensity of a {@link FaultInjector}.
 *
 * @param kindProbability the probability that a kind of fault is enabled for the run
 * @param maxIntervalMillis the longest time between two randomly timed faults
 * @param maxActiveCount the number of unrepaired faults at which no further one starts
 * @param triggerProbability the probability that a rare state attracts a fault
 */
public record FaultSpec(
    double kindProbability,
    int maxIntervalMillis,
    int maxDurationMillis,
    int maxActiveCount,
    double triggerProbability,
    boolean freezesServers,
    boolean freezesClients) {}
