package io.tenure.cli.server;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.tenure.protocol.access.AuditLog;
import io.tenure.runtime.PeerAddresses;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.event.KeyValuePair;

/**
 * Passes {@link AuditLog} events to the root logger's appenders. In each minute it passes only the
 * first distinct events of each kind from each source, and then their remaining count, so that no
 * caller can fill the disk or hide another caller. Changes by admins are never suppressed.
 */
final class AuditLimiter extends AppenderBase<ILoggingEvent> {
  static final int MAX_EVENTS_PER_SOURCE = 10;

  /** Of each kind of event. Further sources share the limit of {@link #OTHER_SOURCES}. */
  static final int MAX_SOURCES = 200;

  private static final Source OTHER_SOURCES = new Source("*", "*");

  /** Has no port, because a caller gets a new one with each connection. */
  private record Source(String principal, String host) {}

  private static final class Usage {
    final Set<String> messages = new HashSet<>();
    long suppressedCount;
  }

  private final Logger root;
  private final Logger auditLogger;
  private final Map<AuditLog.Event, Map<Source, Usage>> usageByEvent =
      new EnumMap<>(AuditLog.Event.class);

  private AuditLimiter(LoggerContext context) {
    root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    auditLogger = context.getLogger(AuditLog.LOGGER_NAME);
    setContext(context);
  }

  /** Also enables the audit log, whatever the root logger's level. */
  static AuditLimiter installLimiter(LoggerContext context) {
    AuditLimiter limiter = new AuditLimiter(context);
    limiter.start();
    limiter.auditLogger.detachAndStopAllAppenders();
    limiter.auditLogger.addAppender(limiter);
    limiter.auditLogger.setAdditive(false);
    limiter.auditLogger.setLevel(Level.INFO);
    context.addScheduledFuture(
        context
            .getScheduledExecutorService()
            .scheduleAtFixedRate(limiter::endInterval, 1, 1, TimeUnit.MINUTES));
    return limiter;
  }

  @Override
  protected void append(ILoggingEvent event) {
    List<KeyValuePair> fields = event.getKeyValuePairs();
    AuditLog.Event kind = (AuditLog.Event) fields.get(0).value;
    Source source =
        new Source(
            (String) fields.get(1).value, PeerAddresses.getHost((String) fields.get(2).value));
    if (kind == AuditLog.Event.ADMIN_CHANGE || admitEvent(kind, source, event.getMessage())) {
      root.callAppenders(event);
    }
  }

  @Override
  public void stop() {
    endInterval();
    super.stop();
  }

  /** Logs the counts of the suppressed events, and resets the limits. */
  synchronized void endInterval() {
    usageByEvent.forEach(
        (kind, usageBySource) ->
            usageBySource.forEach(
                (source, usage) -> {
                  if (usage.suppressedCount > 0) {
                    logSuppressedCount(kind, source, usage.suppressedCount);
                  }
                }));
    usageByEvent.clear();
  }

  private synchronized boolean admitEvent(AuditLog.Event kind, Source source, String message) {
    Map<Source, Usage> usageBySource =
        usageByEvent.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
    Usage usage =
        usageBySource.computeIfAbsent(
            usageBySource.size() < MAX_SOURCES || usageBySource.containsKey(source)
                ? source
                : OTHER_SOURCES,
            _ -> new Usage());
    boolean admitted = usage.messages.size() < MAX_EVENTS_PER_SOURCE && usage.messages.add(message);
    usage.suppressedCount += admitted ? 0 : 1;
    return admitted;
  }

  private void logSuppressedCount(AuditLog.Event kind, Source source, long count) {
    LoggingEvent summary =
        new LoggingEvent(
            AuditLimiter.class.getName(),
            auditLogger,
            Level.INFO,
            "Suppressed further events of the last minute",
            null,
            null);
    summary.setKeyValuePairs(
        List.of(
            new KeyValuePair(AuditLog.EVENT_FIELD, kind),
            new KeyValuePair(AuditLog.PRINCIPAL_FIELD, source.principal),
            new KeyValuePair(AuditLog.ADDRESS_FIELD, source.host),
            new KeyValuePair("suppressed", count)));
    root.callAppenders(summary);
  }
}
