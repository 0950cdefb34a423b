package io.tenure.examples;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A simulated machine outside Tenure. It keeps the highest fencing token of each job and rejects
 * commands with a lower one, so a worker that was paused past its lease cannot interfere with its
 * successor.
 */
public final class Machine {
  private final Map<String, Long> highestTokensByJob = new HashMap<>();
  private final Map<String, List<String>> executedStepsByJob = new HashMap<>();

  private final Map<String, Submission> claimedSubmissionsByJob = new HashMap<>();
  private final Map<Submission, Integer> stepCountsBySubmission = new HashMap<>();

  private record Submission(String job, long version) {}

  /** Reports a command from a worker that has been replaced. */
  public static final class FencedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FencedException(String message) {
      super(message);
    }
  }

  /**
   * Fences earlier workers of {@code job}, and returns how many steps they have executed of the
   * submission with {@code version}.
   */
  public synchronized int claimJob(String job, long version, long token) {
    checkToken(job, token);
    Submission submission = new Submission(job, version);
    claimedSubmissionsByJob.put(job, submission);
    return stepCountsBySubmission.getOrDefault(submission, 0);
  }

  public synchronized void executeStep(String job, String step, long token) {
    checkToken(job, token);
    stepCountsBySubmission.merge(
        Objects.requireNonNull(claimedSubmissionsByJob.get(job), "claimJob must precede a step"),
        1,
        Integer::sum);
    executedStepsByJob.computeIfAbsent(job, key -> new ArrayList<>()).add(step);
  }

  public synchronized List<String> getExecutedSteps(String job) {
    return List.copyOf(executedStepsByJob.getOrDefault(job, List.of()));
  }

  private void checkToken(String job, long token) {
    long highestToken = highestTokensByJob.merge(job, token, Math::max);
    if (token < highestToken) {
      throw new FencedException(
          "token %d of job %s is below token %d".formatted(token, job, highestToken));
    }
  }
}
