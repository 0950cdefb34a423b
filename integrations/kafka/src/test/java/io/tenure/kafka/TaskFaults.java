package io.tenure.kafka;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;

/** A transformation that kills or pauses a task of this JVM between two records. */
public final class TaskFaults implements Transformation<SourceRecord> {
  /** Lets the task send some records first, so that its transaction is usually not empty. */
  private static final int DELAY_RECORD_COUNT = 37;

  private static final AtomicReference<Runnable> PENDING_FAULT = new AtomicReference<>();
  private static final AtomicInteger REMAINING_RECORD_COUNT = new AtomicInteger();

  /** The result completes once a task has failed. */
  static CompletableFuture<?> killTask() {
    return scheduleFault(
        () -> {
          throw new ConnectException("injected failure");
        });
  }

  /** The result completes once a task waits for {@code resumption}, which no interrupt ends. */
  static CompletableFuture<?> pauseTask(CompletableFuture<?> resumption) {
    return scheduleFault(resumption::join);
  }

  private static CompletableFuture<?> scheduleFault(Runnable fault) {
    CompletableFuture<Boolean> injected = new CompletableFuture<>();
    PENDING_FAULT.set(
        () -> {
          injected.complete(true);
          fault.run();
        });
    REMAINING_RECORD_COUNT.set(DELAY_RECORD_COUNT);
    return injected;
  }

  @Override
  public SourceRecord apply(SourceRecord record) {
    if (REMAINING_RECORD_COUNT.get() > 0 && REMAINING_RECORD_COUNT.decrementAndGet() == 0) {
      PENDING_FAULT.get().run();
    }
    return record;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef();
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
