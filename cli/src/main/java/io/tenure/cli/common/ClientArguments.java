package io.tenure.cli.common;

import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. Use it as a {@code @Mixin}. */
public final class ClientArguments {
  private static final String DEV_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";

  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT,...",
      description = "Nodes to contact first. Default: TENURE_ENDPOINTS, or the dev cluster.")
  String endpoints =
      Optional.ofNullable(System.getenv("TENURE_ENDPOINTS"))
          .filter(text -> !text.isBlank())
          .orElse(DEV_ENDPOINTS);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "How long a call is retried, at most 30s. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(names = "--json", description = "Print one JSON object per line.")
  boolean json;

  /** Null after {@link #of}, so that credentials in the environment do not apply. */
  @Mixin @Nullable CredentialArguments credentialArguments;

  /** Creates the arguments for a cluster that a command has started itself. */
  public static ClientArguments of(String endpoints, Duration timeout) {
    ClientArguments arguments = new ClientArguments();
    arguments.endpoints = endpoints;
    arguments.timeout = timeout;
    return arguments;
  }

  /** Returns these arguments with other endpoints. */
  public ClientArguments withEndpoints(String otherEndpoints) {
    ClientArguments arguments = of(otherEndpoints, timeout);
    arguments.json = json;
    arguments.credentialArguments = credentialArguments;
    return arguments;
  }

  /** Returns the endpoints as {@code HOST:PORT,...}. */
  public String getEndpoints() {
    return endpoints;
  }

  public Duration getTimeout() {
    return timeout;
  }

  public boolean isJson() {
    return json;
  }

  /** Returns the credentials, or null for plaintext. */
  public @Nullable Credentials loadCredentials() {
    return credentialArguments == null ? null : credentialArguments.loadCredentials();
  }

  public ClientOptions createOptions() {
    ClientOptions options =
        ClientOptions.endpoints(endpoints).callTimeout(timeout).credentials(loadCredentials());
    return options.connectTimeout(Collections.min(List.of(timeout, options.getConnectTimeout())));
  }

  public TenureClient connect() {
    return TenureClient.connect(createOptions());
  }
}
