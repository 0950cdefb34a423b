package io.tenure.cli.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import io.tenure.protocol.access.AuditLog;
import io.tenure.storage.ProcessHalt;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's threads from waiting for the reader of its log. Events beyond the queue's
 * capacity are dropped, and the next one that fits is preceded by their count.
 */
final class LogQueue extends AsyncAppender {
  static final int CAPACITY = 4096;
  static final int FLUSH_TIMEOUT_MILLIS = 1000;

  private long droppedCount;

  private LogQueue() {}

  /** Puts a queue in front of each appender of the root logger, and starts the audit log. */
  static void installQueues() {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    installQueues(context);
    ProcessHalt.setLogFlusher(LogQueue::flushQueues);
    var _ = AuditLimiter.installLimiter(context);
  }

  static void installQueues(LoggerContext context) {
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    List<Appender<ILoggingEvent>> appenders = new ArrayList<>();
    root.iteratorForAppenders().forEachRemaining(appenders::add);
    appenders.removeIf(appender -> appender instanceof LogQueue);
    for (Appender<ILoggingEvent> appender : appenders) {
      LogQueue queue = new LogQueue();
      queue.setContext(context);
      queue.setName("log");
      queue.setQueueSize(CAPACITY);
      queue.setDiscardingThreshold(0);
      queue.setNeverBlock(true);
      queue.setMaxFlushTime(FLUSH_TIMEOUT_MILLIS);
      queue.addAppender(appender);
      queue.start();
      root.detachAppender(appender);
      root.addAppender(queue);
    }
  }

  /** Waits up to {@link #FLUSH_TIMEOUT_MILLIS} for the queued events, and ends logging. */
  static void flushQueues() {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.getLogger(AuditLog.LOGGER_NAME).detachAndStopAllAppenders();
    context
        .getLogger(Logger.ROOT_LOGGER_NAME)
        .iteratorForAppenders()
        .forEachRemaining(
            appender -> {
              if (appender instanceof LogQueue) {
                appender.stop();
              }
            });
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    if (getRemainingCapacity() < 2) {
      droppedCount++;
      return;
    }
    if (droppedCount > 0) {
      super.append(
          new LoggingEvent(
              LogQueue.class.getName(),
              ((LoggerContext) getContext()).getLogger(LogQueue.class),
              Level.WARN,
              "Dropped {} log events, because the log was not read",
              null,
              new Object[] {droppedCount}));
      droppedCount = 0;
    }
    super.append(event);
  }
}
