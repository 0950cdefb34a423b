package io.tenure.client;

/** A counter's value and version after an increment. */
public record IncrementResult(long value, long version) {}
