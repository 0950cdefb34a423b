package io.tenure.verification.audit;

import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.TenureClient;
import io.tenure.http.HttpConfig;
import io.tenure.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The clients that the workers share. */
final class Connections implements AutoCloseable {
  /** The short timeouts end calls during a failover, which tests what their errors claim. */
  private static final List<Duration> CALL_TIMEOUTS =
      List.of(Duration.ofSeconds(30), Duration.ofSeconds(3), Duration.ofMillis(400));

  private final List<TenureClient> clients;
  private final HttpClient httpClient;
  private final List<URI> httpNodes;
  private final String accessToken;
  private final Recording recording;

  /**
   * @param caFile null for a cluster without TLS, with an empty {@code accessToken}
   */
  Connections(String endpoints, @Nullable Path caFile, String accessToken, Recording recording)
      throws IOException, GeneralSecurityException {
    this.accessToken = accessToken;
    this.recording = recording;
    ClientOptions options =
        ClientOptions.endpoints(endpoints)
            .connectTimeout(Duration.ofSeconds(30))
            .credentials(caFile == null ? null : Credentials.token(caFile, accessToken));
    clients = CALL_TIMEOUTS.stream().map(options::callTimeout).map(TenureClient::connect).toList();
    httpNodes =
        options.getEndpoints().stream()
            .map(endpoint -> HttpConfig.getDefaultAddress(Address.parse(endpoint)))
            .map(address -> URI.create((caFile == null ? "http://" : "https://") + address))
            .toList();
    httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(caFile == null ? SSLContext.getDefault() : createTlsContext(caFile))
            .build();
  }

  /** Returns the client with the longest call timeout. */
  TenureClient getClient() {
    return clients.getFirst();
  }

  /** Creates an interface on each Java client, and one for HTTP. */
  List<Api> createApis() {
    return Stream.<Api>concat(clients.stream().map(JavaApi::new), Stream.of(createHttpApi()))
        .toList();
  }

  HttpApi createHttpApi() {
    return createHttpApi(accessToken);
  }

  HttpApi createHttpApi(String token) {
    return new HttpApi(httpClient, httpNodes, token, recording);
  }

  boolean isSecure() {
    return !accessToken.isEmpty();
  }

  @Override
  public void close() {
    clients.forEach(TenureClient::close);
    httpClient.shutdownNow();
  }

  private static SSLContext createTlsContext(Path caFile)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
