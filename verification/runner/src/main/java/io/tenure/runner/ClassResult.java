package io.tenure.runner;

import java.io.Serializable;
import java.time.Duration;
import java.util.List;

/**
 * The outcome of one test class.
 *
 * @param skips one line for each test or container that was disabled or whose assumption failed
 * @param failures the name and stack trace of each failed test or container
 */
record ClassResult(
    String className, Duration duration, int passedCount, List<String> skips, List<String> failures)
    implements Serializable {}
