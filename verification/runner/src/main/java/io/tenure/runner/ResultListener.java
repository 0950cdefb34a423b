package io.tenure.runner;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/** Collects the result of one class, whose tests may run concurrently. */
final class ResultListener implements TestExecutionListener {
  private final String className;
  private final long startNanos = System.nanoTime();
  private final List<String> skips = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private int passedCount;

  ResultListener(String className) {
    this.className = className;
  }

  @Override
  public synchronized void executionSkipped(TestIdentifier test, String reason) {
    skips.add(formatName(test) + ": " + reason);
  }

  @Override
  public synchronized void executionFinished(TestIdentifier test, TestExecutionResult result) {
    switch (result.getStatus()) {
      case SUCCESSFUL -> passedCount += test.isTest() ? 1 : 0;
      case ABORTED ->
          executionSkipped(test, result.getThrowable().map(Throwable::getMessage).orElse(""));
      case FAILED -> {
        StringWriter stackTrace = new StringWriter();
        result
            .getThrowable()
            .ifPresent(cause -> cause.printStackTrace(new PrintWriter(stackTrace)));
        failures.add(formatName(test) + "\n" + stackTrace);
      }
    }
  }

  synchronized ClassResult createResult() {
    return new ClassResult(
        className,
        Duration.ofNanos(System.nanoTime() - startNanos),
        passedCount,
        List.copyOf(skips),
        List.copyOf(failures));
  }

  private String formatName(TestIdentifier test) {
    if (!(test.getSource().orElse(null) instanceof MethodSource method)) {
      return className;
    }
    String name = className + "." + method.getMethodName();
    return test.getDisplayName().startsWith(method.getMethodName())
        ? name
        : name + " " + test.getDisplayName();
  }
}
