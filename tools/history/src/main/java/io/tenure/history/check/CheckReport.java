package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.check.CheckResult.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Collects the findings of one checker. */
final class CheckReport {
  private final EventFormatter formatter;
  private final BooleanSupplier timeoutCondition;
  private long checkedCount;
  private long violationCount;
  private boolean timedOut;
  private String firstViolation = "";
  private String note = "";
  private List<String> evidence = List.of();

  CheckReport(long originNanos, BooleanSupplier timeoutCondition) {
    this.formatter = new EventFormatter(originNanos);
    this.timeoutCondition = timeoutCondition;
  }

  void addChecked(long count) {
    checkedCount += count;
  }

  /** Adds {@code text} to the summary of a promise that held. */
  void setNote(String text) {
    note = "; " + text;
  }

  /** Null elements of {@code events} are ignored. */
  void addViolation(String description, @Nullable HistoryEvent... events) {
    if (violationCount++ == 0) {
      firstViolation = description;
      evidence =
          Arrays.stream(events)
              .filter(Objects::nonNull)
              .distinct()
              .map(formatter::formatEvent)
              .toList();
    }
  }

  /** Returns whether the checker must stop. Its result is then never {@code HELD}. */
  boolean pollTimeout() {
    timedOut |= timeoutCondition.getAsBoolean();
    return timedOut;
  }

  CheckResult createResult(Checker checker) {
    Verdict verdict =
        violationCount > 0
            ? Verdict.VIOLATED
            : timedOut || checkedCount == 0 ? Verdict.NOT_TESTED : Verdict.HELD;
    String checked = String.format(Locale.ROOT, "%,d %s", checkedCount, checker.unit);
    String summary =
        switch (verdict) {
          case HELD -> checked + note;
          case VIOLATED -> firstViolation;
          case NOT_TESTED -> timedOut ? "timed out after " + checked : "no " + checker.unit;
        };
    return new CheckResult(
        checker.promise, checker.name, verdict, checkedCount, violationCount, summary, evidence);
  }
}
