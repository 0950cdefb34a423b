package io.tenure.core.node;

import io.tenure.core.NodeSettings;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.CallType;
import io.tenure.protocol.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the slowest call since the last line, at most once per interval. It logs no value. */
final class SlowCallLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowCallLog.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeSettings settings;
  private final Replicas replicas;
  private @Nullable PendingCall slowestCall;
  private long slowestNanos;
  private int replicationMicros;
  private long callCount;
  private long nextLineNanos;

  SlowCallLog(NodeSettings settings, Replicas replicas) {
    this.settings = settings;
    this.replicas = replicas;
  }

  void addCall(PendingCall call, long durationNanos, int callReplicationMicros) {
    callCount++;
    if (slowestCall == null || durationNanos > slowestNanos) {
      slowestCall = call;
      slowestNanos = durationNanos;
      replicationMicros = callReplicationMicros;
    }
  }

  void handleTick(long nowNanos) {
    if (slowestCall != null && nowNanos >= nextLineNanos) {
      LOGGER.info(formatLine(slowestCall));
      nextLineNanos = nowNanos + INTERVAL_NANOS;
      slowestCall = null;
      callCount = 0;
    }
  }

  private String formatLine(PendingCall call) {
    Request request = call.getRequest();
    List<byte[]> names = new ArrayList<>();
    TrafficSampler.visitNames(request.operation(), (_, name) -> names.add(name));
    List<String> peaks = new ArrayList<>();
    replicas
        .collectPeakDelays(request.partition())
        .forEach((source, nanos) -> peaks.add(source + " " + formatMillis(nanos / 1000)));
    return ("Slow %s%s in partition %d from %s%s took %s: queue %s, fence %s, load %s, replication"
            + " %s. Longest recent delays: %s. Calls over %d ms since the last line: %d")
        .formatted(
            CallType.classifyOperation(request.operation()).name().toLowerCase(Locale.ROOT),
            names.isEmpty() ? "" : " of " + Keys.formatKey(names.getFirst()),
            request.partition(),
            call.getPrincipal().isEmpty() ? "" : call.getPrincipal() + " at ",
            call.getAddress(),
            formatMillis(slowestNanos / 1000),
            formatMillis(call.queueMicros),
            formatMillis(call.fenceMicros),
            formatMillis(call.loadMicros),
            formatMillis(replicationMicros),
            String.join(", ", peaks),
            settings.slowCallThreshold.toMillis(),
            callCount);
  }

  private static String formatMillis(long micros) {
    return String.format(Locale.ROOT, "%.1f ms", micros / 1000.0);
  }
}
