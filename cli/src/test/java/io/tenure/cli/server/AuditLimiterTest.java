package io.tenure.cli.server;

import static io.tenure.cli.server.AuditLimiter.MAX_EVENTS_PER_SOURCE;
import static io.tenure.cli.server.AuditLimiter.MAX_SOURCES;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.AuditLog.Event;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class AuditLimiterTest {
  private final LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
  private final ListAppender<ILoggingEvent> appender = new ListAppender<>();
  private final AuditLimiter limiter = AuditLimiter.installLimiter(context);

  @BeforeEach
  void attachAppender() {
    appender.start();
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
  }

  @AfterEach
  void detachAppenders() {
    context.getLogger(Logger.ROOT_LOGGER_NAME).detachAppender(appender);
    context.getLogger(AuditLog.LOGGER_NAME).detachAndStopAllAppenders();
  }

  @Test
  void countsOneSourcesExcessWithoutHidingOtherEvents() {
    for (int port = 0; port < MAX_EVENTS_PER_SOURCE + 5; port++) {
      AuditLog.recordEvent(Event.PERMISSION_DENIED, "shop", "10.0.0.1:" + port, "denied " + port);
      AuditLog.recordEvent(Event.ADMIN_CHANGE, "admin", "10.0.0.1:" + port, "changed");
    }
    assertThat(takeEvents()).hasSize(2 * MAX_EVENTS_PER_SOURCE + 5);

    AuditLog.recordEvent(Event.PERMISSION_DENIED, "bank", "10.0.0.1:1", "denied");
    AuditLog.recordEvent(Event.PERMISSION_DENIED, "shop", "10.0.0.2:1 via 10.0.0.1", "denied");
    AuditLog.recordEvent(Event.PERMISSION_DENIED, "bank", "10.0.0.1:2", "denied");
    assertThat(takeEvents()).hasSize(2);

    limiter.endInterval();
    AuditLog.recordEvent(Event.PERMISSION_DENIED, "shop", "10.0.0.1:1", "denied");
    assertThat(takeEvents())
        .containsExactly(
            "[permission_denied, shop, 10.0.0.1, 5]",
            "[permission_denied, bank, 10.0.0.1, 1]",
            "[permission_denied, shop, 10.0.0.1:1]");
  }

  @Test
  void boundsTheNumberOfSources() {
    for (int i = 0; i < MAX_SOURCES + MAX_EVENTS_PER_SOURCE + 7; i++) {
      AuditLog.recordRefusedCredential("[2001:db8::%x]:1".formatted(i), "refused " + i);
    }
    assertThat(takeEvents()).hasSize(MAX_SOURCES + MAX_EVENTS_PER_SOURCE);

    limiter.endInterval();
    assertThat(takeEvents()).containsExactly("[credential_refused, *, *, 7]");
  }

  private List<String> takeEvents() {
    List<String> events =
        appender.list.stream()
            .filter(event -> event.getLoggerName().equals(AuditLog.LOGGER_NAME))
            .map(
                event ->
                    event.getKeyValuePairs().stream().map(field -> field.value).toList().toString())
            .toList();
    appender.list.clear();
    return events;
  }
}
