package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats events as evidence, with times in seconds since {@code originNanos}. */
record EventFormatter(long originNanos) {
  String formatEvent(HistoryEvent event) {
    return switch (event) {
      case KeyCall call ->
          formatCall(call.startNanos(), call.endNanos(), call.clientId(), call.type(), call.key())
              + (call.expectedVersion() == HistoryEvent.ANY_VERSION
                  ? ""
                  : " if_version=" + call.expectedVersion())
              + (call.fenceLock().isEmpty() ? "" : " lock=" + call.fenceLock())
              + formatField("token", call.fenceToken())
              + formatField("ttl_ms", call.ttlMillis())
              + formatField("lease", call.leaseId())
              + formatField("transaction", call.transactionId())
              + " -> "
              + formatName(call.outcome())
              + formatField("version", call.version())
              + formatValue(call.valueId())
              + (call.type() == KeyCall.Type.GET
                      && call.outcome() == Outcome.OK
                      && call.version() == HistoryEvent.ABSENT
                  ? " absent"
                  : "");
      case LockCall call ->
          formatCall(call.startNanos(), call.endNanos(), call.clientId(), call.type(), call.lock())
              + formatField("ttl_ms", call.ttlMillis())
              + " -> "
              + formatName(call.outcome())
              + formatField("token", call.token())
              + formatField("lease", call.leaseId())
              + (call.deadlineNanos() == 0 ? "" : " deadline=" + formatTime(call.deadlineNanos()));
      case FeedChange change ->
          "%s reader %d: %s %s partition=%d index=%d"
                  .formatted(
                      formatTime(change.timeNanos()),
                      change.readerId(),
                      formatName(change.kind()),
                      change.key(),
                      change.partition(),
                      change.index())
              + formatField("token", change.token())
              + formatField("lease", change.leaseId())
              + formatValue(change.valueId());
      case HistoryEvent.TransactionCall call ->
          "%s..%s client %d: transaction%s%s -> %s"
              .formatted(
                  formatTime(call.startNanos()),
                  formatTime(call.endNanos()),
                  call.clientId(),
                  formatStates("get", call.reads()),
                  formatStates("write", call.writes()),
                  formatName(call.outcome()));
      default -> event.toString();
    };
  }

  private String formatCall(
      long startNanos, long endNanos, int clientId, Enum<?> type, String name) {
    return "%s..%s client %d: %s %s"
        .formatted(formatTime(startNanos), formatTime(endNanos), clientId, formatName(type), name);
  }

  private static String formatStates(
      String action, List<HistoryEvent.TransactionCall.KeyState> states) {
    return states.stream()
        .map(
            state ->
                " [%s %s%s%s]"
                    .formatted(
                        action,
                        state.key(),
                        formatField("version", state.version()),
                        state.valueId() == HistoryEvent.ABSENT
                            ? " absent"
                            : formatValue(state.valueId())))
        .collect(Collectors.joining());
  }

  private String formatTime(long nanos) {
    return String.format(Locale.ROOT, "%.6f", (nanos - originNanos) / 1e9);
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String formatField(String name, long value) {
    return value == 0 ? "" : " " + name + "=" + value;
  }

  private static String formatValue(long valueId) {
    return valueId == HistoryEvent.ABSENT ? "" : " value=" + Long.toHexString(valueId);
  }
}
