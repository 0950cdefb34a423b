package io.tenure.history.check;

import java.util.List;

/**
 * The result of one checker.
 *
 * @param promise the promise's id, such as {@code P3}
 * @param checkedCount the number of items that the history had evidence for
 * @param summary what was checked, the first violation, or why nothing was tested
 * @param evidence the events that show the first violation
 */
public record CheckResult(
    String promise,
    String name,
    Verdict verdict,
    long checkedCount,
    long violationCount,
    String summary,
    List<String> evidence) {
  /** Whether the promise was kept. */
  public enum Verdict {
    HELD,
    VIOLATED,
    NOT_TESTED
  }

  public boolean isViolated() {
    return verdict == Verdict.VIOLATED;
  }
}
