package io.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimedWriterTest {
  @Test
  void hasWrittenWhenFlushReturns() {
    StringWriter target = new StringWriter();

    new PrintWriter(new TimedWriter(new PrintWriter(target), Duration.ofDays(1)), true).printf("a");

    assertThat(target).hasToString("a");
  }

  @Test
  void keepsTheNewestTextsWhileTheTargetBlocks() throws InterruptedException {
    BlockingQueue<String> texts = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    PrintWriter target =
        new PrintWriter(new StringWriter()) {
          @Override
          public void write(String text) {
            texts.add(text);
            unblocked.join();
          }
        };
    PrintWriter writer = new PrintWriter(new TimedWriter(target, Duration.ofMillis(100)), true);

    writer.printf("first");
    assertThat(texts.take()).isEqualTo("first");
    for (int i = 0; i < TimedWriter.CAPACITY + 5; i++) {
      writer.printf("%d", i);
    }
    unblocked.complete(true);

    for (int i = 5; i < TimedWriter.CAPACITY + 5; i++) {
      assertThat(texts.take()).isEqualTo(Integer.toString(i));
    }
  }
}
