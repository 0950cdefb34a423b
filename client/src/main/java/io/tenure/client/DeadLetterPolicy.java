package io.tenure.client;

/**
 * Makes a claim move each job that it finds with {@code maxAttempts} earlier claims to {@code
 * prefix}, in place of the queue's prefix. The two have one hash tag, and neither starts with the
 * other.
 */
public record DeadLetterPolicy(int maxAttempts, String prefix) {}
