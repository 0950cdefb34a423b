package io.tenure.protocol.access;

import io.tenure.runtime.Connection;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who operated the cluster, and who was refused. The server's logging configuration limits the
 * rate and escapes the text. Thread-safe.
 */
public final class AuditLog {
  public static final String LOGGER_NAME = "io.tenure.Audit";

  public static final String EVENT_FIELD = "event";
  public static final String PRINCIPAL_FIELD = "principal";
  public static final String ADDRESS_FIELD = "address";

  private static final Logger LOG = LoggerFactory.getLogger(LOGGER_NAME);

  /** Bounds a line, whatever a caller sends. */
  private static final int MAX_MESSAGE_LENGTH = 2000;

  /** The value of {@link #EVENT_FIELD}. */
  public enum Event {
    ADMIN_CHANGE,
    ADMIN_READ,
    CONSUMER_CHANGE,
    CREDENTIAL_REFUSED,
    PERMISSION_DENIED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private AuditLog() {}

  /** Records an event of an accepted connection's peer. */
  public static void recordEvent(Event event, Connection connection, String message) {
    recordEvent(
        event, Principal.getPeer(connection).getName(), connection.getPeerAddress(), message);
  }

  /** {@code message} must not contain a credential or a value. */
  public static void recordEvent(Event event, String principal, String address, String message) {
    LOG.atInfo()
        .addKeyValue(EVENT_FIELD, event)
        .addKeyValue(PRINCIPAL_FIELD, principal)
        .addKeyValue(ADDRESS_FIELD, address)
        .log(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
  }

  /** Records a denied permission, and returns {@code message} for the refusal. */
  public static String recordDenial(Connection connection, String message) {
    recordEvent(Event.PERMISSION_DENIED, connection, message);
    return message;
  }

  /** Records a credential that identifies no principal. */
  public static void recordRefusedCredential(String address, String message) {
    recordEvent(Event.CREDENTIAL_REFUSED, "", address, message);
  }
}
