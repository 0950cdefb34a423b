package io.tenure.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.encoder.EncoderBase;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import org.slf4j.event.KeyValuePair;

/**
 * Writes each event as one JSON object in one line of printable ASCII, so that no key or name can
 * forge a line or a field.
 */
final class JsonLogEncoder extends EncoderBase<ILoggingEvent> {

  @Override
  public byte[] encode(ILoggingEvent event) {
    StringBuilder line =
        new StringBuilder("{\"time\":\"")
            .append(Instant.ofEpochMilli(event.getTimeStamp()))
            .append('"');
    appendField(line, "level", event.getLevel().toString());
    appendField(
        line,
        "logger",
        event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1));
    if (event.getKeyValuePairs() != null) {
      for (KeyValuePair field : event.getKeyValuePairs()) {
        if (field.value instanceof Long number) {
          line.append(",\"").append(field.key).append("\":").append(number);
        } else {
          appendField(line, field.key, String.valueOf(field.value));
        }
      }
    }
    appendField(line, "message", String.valueOf(event.getFormattedMessage()));
    appendField(line, "thread", event.getThreadName());
    if (event.getThrowableProxy() != null) {
      appendField(line, "exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return line.append("}\n").toString().getBytes(StandardCharsets.US_ASCII);
  }

  @Override
  public byte[] headerBytes() {
    return new byte[0];
  }

  @Override
  public byte[] footerBytes() {
    return new byte[0];
  }

  private static void appendField(StringBuilder line, String name, String value) {
    line.append(",\"").append(name).append("\":\"");
    for (int i = 0; i < value.length(); i++) {
      char next = value.charAt(i);
      if (next == '"' || next == '\\' || next == '\n') {
        line.append('\\').append(next == '\n' ? 'n' : next);
      } else if (next < ' ' || next > '~') {
        line.append("\\u").append(HexFormat.of().toHexDigits(next));
      } else {
        line.append(next);
      }
    }
    line.append('"');
  }
}
