package io.tenure.client;

import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Immutable options of a client. */
public sealed interface ClientOptions {
  /**
   * Returns the default options for the nodes or gateways {@code HOST:PORT,HOST:PORT,...}, which
   * are tried in their order. One reachable node is enough to find the others. Among gateways, the
   * client uses the first whenever it works.
   */
  static Builder endpoints(String endpoints) {
    return new Builder(List.of()).endpoints(endpoints);
  }

  /** Limits the wait for the first answer of an endpoint. The default is 5 s. */
  Builder connectTimeout(Duration timeout);

  /** Limits the time for which a call is retried. The default and maximum is 30 s. */
  Builder callTimeout(Duration timeout);

  /** Sets the time after which an unused connection is closed. The default is 5 minutes. */
  Builder idleTimeout(Duration timeout);

  /**
   * Sets the number of incomplete calls above which new ones fail with {@link OverloadedException}.
   * The default is 65,536.
   */
  Builder maxCallsInFlight(int callCount);

  /**
   * Like {@link #maxCallsInFlight}, for the size of their keys and values. The default is 128 MiB.
   */
  Builder maxBytesInFlight(long byteCount);

  /**
   * Connects with TLS and {@code credentials}. The default, null, is plaintext for a cluster
   * without security.
   */
  Builder credentials(@Nullable Credentials credentials);

  /**
   * Runs the continuations of futures and {@code onRenewed} listeners on the event loop, which
   * saves a thread hand-off per call (journal/client-latency.md). It is off by default, because a
   * continuation that blocks then delays the calls, renewals and loss reports of every such client.
   * Turn it on for a service whose continuations take microseconds. A blocking call of the client
   * in one of them throws {@link IllegalStateException}.
   */
  Builder inlineCallbacks(boolean enabled);

  boolean hasInlineCallbacks();

  @Nullable Credentials getCredentials();

  List<String> getEndpoints();

  Duration getConnectTimeout();

  Duration getCallTimeout();

  Duration getIdleTimeout();

  int getMaxCallsInFlight();

  long getMaxBytesInFlight();

  /** Complete, immutable options on which {@code endpoints} keeps the others. */
  final class Builder implements ClientOptions {
    private List<String> endpoints;
    private Duration connectTimeout = Duration.ofSeconds(5);
    private Duration callTimeout = Duration.ofMillis(Limits.MAX_CALL_TIMEOUT_MILLIS);
    private Duration idleTimeout = Duration.ofMinutes(5);
    private int maxCallsInFlight = 65_536;
    private long maxBytesInFlight = 128L << 20;

    private boolean inlineCallbacks;
    private @Nullable Credentials credentials;

    private Builder(List<String> endpoints) {
      this.endpoints = endpoints;
    }

    public Builder endpoints(String endpoints) {
      Builder options = copyOptions();
      options.endpoints =
          Address.parseList(endpoints).stream().map(Address::toString).distinct().toList();
      return options;
    }

    @Override
    public Builder connectTimeout(Duration timeout) {
      Durations.checkRange("connect timeout", timeout, 1, TimeUnit.HOURS.toMillis(1));
      Builder options = copyOptions();
      options.connectTimeout = timeout;
      return options;
    }

    @Override
    public Builder callTimeout(Duration timeout) {
      Durations.checkRange("call timeout", timeout, 100, Limits.MAX_CALL_TIMEOUT_MILLIS);
      Builder options = copyOptions();
      options.callTimeout = timeout;
      return options;
    }

    @Override
    public Builder idleTimeout(Duration timeout) {
      Durations.checkRange("idle timeout", timeout, 1_000, TimeUnit.DAYS.toMillis(1));
      Builder options = copyOptions();
      options.idleTimeout = timeout;
      return options;
    }

    @Override
    public Builder maxCallsInFlight(int callCount) {
      Limits.checkRange("maxCallsInFlight", callCount, 1, 1 << 22);
      Builder options = copyOptions();
      options.maxCallsInFlight = callCount;
      return options;
    }

    @Override
    public Builder maxBytesInFlight(long byteCount) {
      Limits.checkRange("maxBytesInFlight", byteCount, Limits.MAX_TRANSACTION_BYTES, 1L << 36);
      Builder options = copyOptions();
      options.maxBytesInFlight = byteCount;
      return options;
    }

    @Override
    public Builder credentials(@Nullable Credentials credentials) {
      Builder options = copyOptions();
      options.credentials = credentials;
      return options;
    }

    @Override
    public Builder inlineCallbacks(boolean enabled) {
      Builder options = copyOptions();
      options.inlineCallbacks = enabled;
      return options;
    }

    @Override
    public boolean hasInlineCallbacks() {
      return inlineCallbacks;
    }

    @Override
    public @Nullable Credentials getCredentials() {
      return credentials;
    }

    @Override
    public List<String> getEndpoints() {
      return endpoints;
    }

    @Override
    public Duration getConnectTimeout() {
      return connectTimeout;
    }

    @Override
    public Duration getCallTimeout() {
      return callTimeout;
    }

    @Override
    public Duration getIdleTimeout() {
      return idleTimeout;
    }

    @Override
    public int getMaxCallsInFlight() {
      return maxCallsInFlight;
    }

    @Override
    public long getMaxBytesInFlight() {
      return maxBytesInFlight;
    }

    private Builder copyOptions() {
      Builder options = new Builder(endpoints);
      options.credentials = credentials;
      options.inlineCallbacks = inlineCallbacks;
      options.connectTimeout = connectTimeout;
      options.callTimeout = callTimeout;
      options.idleTimeout = idleTimeout;
      options.maxCallsInFlight = maxCallsInFlight;
      options.maxBytesInFlight = maxBytesInFlight;
      return options;
    }
  }
}
