package io.tenure.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogQueueTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void dropsAndCountsEventsWhileTheAppenderBlocks() throws InterruptedException {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            messages.add(event.getFormattedMessage());
            unblocked.join();
          }
        };
    appender.start();
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    LogQueue.installQueues(context);

    root.warn("first");
    assertThat(messages.take()).isEqualTo("first");
    for (int i = 0; i < LogQueue.CAPACITY + 9; i++) {
      root.warn("event {}", i);
    }
    unblocked.complete(true);
    for (int i = 0; i < LogQueue.CAPACITY - 1; i++) {
      assertThat(messages.take()).isEqualTo("event " + i);
    }
    root.warn("last");

    assertThat(messages.take()).isEqualTo("Dropped 10 log events, because the log was not read");
    assertThat(messages.take()).isEqualTo("last");
    context.stop();
  }
}
