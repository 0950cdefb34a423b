package io.tenure.bench.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Collects violations, and the checks that could not finish. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_CHECK = 5;

  private final Map<Check, Long> violationCounts = new EnumMap<>(Check.class);
  private final List<String> examples = new ArrayList<>();
  private final Set<String> incompleteChecks = new LinkedHashSet<>();

  /** The ways in which a store can answer wrongly. */
  public enum Check {
    CORRUPT_VALUE,
    STALE_READ,
    LOST_WRITE,
    TWO_HOLDERS,
    TOKEN_ORDER,
    STALE_FENCED_WRITE,
    FEED_ORDER,
    FEED_DIVERGENCE,
    FEED_COMPLETENESS,
    WATCH_COMPLETENESS
  }

  /** An immutable copy of the findings. */
  public record Snapshot(
      Map<Check, Long> violationCounts, List<String> examples, List<String> incompleteChecks) {
    public long countViolations() {
      return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  public synchronized void addViolation(Check check, String evidence) {
    if (violationCounts.merge(check, 1L, Long::sum) <= MAX_EXAMPLES_PER_CHECK) {
      examples.add(check.name().toLowerCase(Locale.ROOT) + ": " + evidence);
    }
  }

  public synchronized void addIncompleteCheck(String reason) {
    incompleteChecks.add(reason);
  }

  public synchronized void addAll(Snapshot other) {
    other
        .violationCounts()
        .forEach((check, count) -> violationCounts.merge(check, count, Long::sum));
    examples.addAll(other.examples());
    incompleteChecks.addAll(other.incompleteChecks());
  }

  public synchronized Snapshot createSnapshot() {
    return new Snapshot(
        new TreeMap<>(violationCounts), List.copyOf(examples), List.copyOf(incompleteChecks));
  }
}
