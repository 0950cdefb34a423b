package io.tenure.examples;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A simulated machine outside Tenure. It keeps the highest fencing token of each job and rejects
 * commands with a lower one, so a worker that was paused past its lease cannot interfere with its
 * successor.
 */
public final class Machine {
  private final Map<String, Long> highestTokensByJob = new HashMap<>();
  private final Map<String, List<String>> executedStepsByJob = new HashMap<>();

  private final Map<String, Submission> submissionsByJob = new HashMap<>();

  private record Submission(long version, int firstStepIndex) {}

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
    int stepCount = getExecutedSteps(job).size();
    Submission submission = submissionsByJob.get(job);
    if (submission == null || submission.version() != version) {
      submission = new Submission(version, stepCount);
      submissionsByJob.put(job, submission);
    }
    return stepCount - submission.firstStepIndex();
  }

  public synchronized void executeStep(String job, String step, long token) {
    checkToken(job, token);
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
