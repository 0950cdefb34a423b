package io.tenure.client.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.client.internal.support.CallObserver;
import io.tenure.client.internal.support.ClientCounters;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.CallType;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Publishes a client's meters, whose names start with {@code tenure.client}. */
public final class TenureClientMetrics implements MeterBinder {
  private final ClientCounters counters;
  private final Tags tags;

  public TenureClientMetrics(TenureClient client) {
    this(client, Tags.empty());
  }

  /** Several clients of one registry need different {@code tags}. */
  public TenureClientMetrics(TenureClient client, Iterable<Tag> tags) {
    this.counters = InternalWrites.getEngine(client).getCounters();
    this.tags = Tags.of(tags);
  }

  /** Call it once for each registry. */
  @Override
  public void bindTo(MeterRegistry registry) {
    registerCounter(registry, "retries", counters.retries, "Attempts after a call's first");
    registerCounter(registry, "redirects", counters.redirects, "Attempts at a former primary");
    registerCounter(
        registry, "overload.refusals", counters.overloadRefusals, "Calls refused as overloaded");
    registerCounter(
        registry, "connection.attempts", counters.connectionAttempts, "Connections started");
    registerCounter(
        registry,
        "connection.replacements",
        counters.connectionsReopened,
        "Connections that replaced a failed one");
    registerCounter(registry, "map.fetches", counters.mapFetches, "Maps and map deltas received");
    registerCounter(registry, "renewals", counters.renewals, "Acknowledged automatic renewals");
    registerCounter(registry, "hold.losses", counters.lostHolds, "Locks and leases lost");
    counters.callObservers.add(new CallTimers(registry));
  }

  private void registerCounter(
      MeterRegistry registry, String name, AtomicLong counter, String description) {
    FunctionCounter.builder("tenure.client." + name, counter, AtomicLong::get)
        .tags(tags)
        .description(description)
        .register(registry);
  }

  /** Registers the timer of an operation and outcome at its first call. */
  private final class CallTimers implements CallObserver {
    private final MeterRegistry registry;

    /** The first row has long polls, and the first column successes. */
    private final Timer[][] timers =
        new Timer[CallType.values().length + 1][ErrorCode.values().length + 1];

    CallTimers(MeterRegistry registry) {
      this.registry = registry;
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // The indexes do not leave this object.
    public void onCallEnd(Operation operation, Result result, long durationNanos) {
      CallType type = operation.isLongPoll() ? null : CallType.classifyOperation(operation);
      ErrorCode error = findError(result);
      Timer[] row = timers[type == null ? 0 : type.ordinal() + 1];
      int column = error == null ? 0 : error.ordinal() + 1;
      if (row[column] == null) {
        row[column] =
            Timer.builder("tenure.client.calls")
                .tags(tags)
                .tag("operation", type == null ? "wait" : type.name().toLowerCase(Locale.ROOT))
                .tag("outcome", error == null ? "ok" : error.name().toLowerCase(Locale.ROOT))
                .description("Calls to a partition, with their retries")
                .register(registry);
      }
      row[column].record(durationNanos, TimeUnit.NANOSECONDS);
    }

    private static @Nullable ErrorCode findError(Result result) {
      if (result instanceof Result.Failure failure) {
        return failure.code();
      }
      return result instanceof Result.Conflict conflict ? conflict.code() : null;
    }
  }
}
