package io.tenure.cli.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Runs one task per backup file in parallel, and prints their progress. */
final class PartTasks {
  private static final int REPORT_INTERVAL_SECONDS = 2;
  private static final int THREAD_COUNT = 8;

  /** Processes one part, and adds the units of work that it has done to {@code progress}. */
  interface Task<T> {
    T processPart(int partIndex, LongAdder progress) throws IOException, InterruptedException;
  }

  private PartTasks() {}

  /** Returns the results in order of part. The first failure cancels the other tasks. */
  static <T> List<T> runTasks(
      int partCount,
      Task<T> task,
      PrintWriter progressWriter,
      LongFunction<String> describeProgress)
      throws IOException, InterruptedException {
    LongAdder progress = new LongAdder();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      CompletionService<T> completions = new ExecutorCompletionService<>(executor);
      List<Future<T>> results =
          IntStream.range(0, partCount)
              .mapToObj(
                  partIndex -> completions.submit(() -> task.processPart(partIndex, progress)))
              .toList();
      try {
        int completedCount = 0;
        while (completedCount < partCount) {
          Future<T> completed = completions.poll(REPORT_INTERVAL_SECONDS, TimeUnit.SECONDS);
          if (completed == null) {
            progressWriter.println(describeProgress.apply(progress.sum()));
          } else {
            getResult(completed);
            completedCount++;
          }
        }
        return results.stream().map(Future::resultNow).toList();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Waits for {@code task}, and throws what it threw. */
  static <T> T getResult(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new CompletionException(exception);
      }
    }
  }
}
