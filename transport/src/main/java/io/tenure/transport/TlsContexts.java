package io.tenure.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * TLS 1.3 contexts from a file of trusted certificate authorities and a file with a certificate
 * chain and its private key. Thread-safe.
 *
 * <p>Servers use BoringSSL. Clients use it on Linux, and otherwise the JDK's engine.
 */
public final class TlsContexts {
  private static final String PROTOCOL = "TLSv1.3";
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  static {
    NettyGlobals.disableRecorderEvents();
  }

  private record Contexts(
      SslContext client,
      @Nullable SslContext server,
      Set<X500Principal> authorities,
      Instant certificateExpiry,
      X509TrustManager trustManager,
      KeyStore.@Nullable PrivateKeyEntry ownKey) {}

  private final ReloadingFiles<Contexts> files;
  private final AtomicLong lastReloadNanos = new AtomicLong(System.nanoTime());

  private TlsContexts(List<Path> paths, @Nullable Consumer<X509Certificate> serverCheck)
      throws IOException {
    files = new ReloadingFiles<>(paths, contents -> createContexts(paths, contents, serverCheck));
  }

  /**
   * Loads a client's context. Without {@code certificateFile}, the client presents no certificate.
   */
  public static TlsContexts loadForClient(Path caFile, @Nullable Path certificateFile)
      throws IOException {
    List<Path> paths = certificateFile == null ? List.of(caFile) : List.of(caFile, certificateFile);
    return NettyGlobals.callOnHelperThread(() -> new TlsContexts(paths, null));
  }

  /**
   * Loads the contexts of a process that both accepts and opens connections.
   *
   * @param certificateCheck throws {@link IllegalArgumentException} if a certificate does not suit
   *     this process
   */
  public static TlsContexts loadForServer(
      Path caFile, Path certificateFile, Consumer<X509Certificate> certificateCheck)
      throws IOException {
    return new TlsContexts(List.of(caFile, certificateFile), certificateCheck);
  }

  /**
   * Returns the context for the next accepted connection. It verifies a client's certificate, but
   * requires none.
   */
  public OpenSslContext getServerContext() {
    return (OpenSslContext)
        Objects.requireNonNull(
            files.getValue().server, "a client's contexts cannot accept connections");
  }

  /**
   * Creates an engine of {@link #getServerContext} for another module, which cannot name this
   * module's Netty types: the installed artifact relocates them.
   */
  public SSLEngine createServerEngine() {
    return getServerContext().newEngine(ByteBufAllocator.DEFAULT);
  }

  /** Returns when the loaded certificate expires. */
  public Instant getCertificateExpiry() {
    return files.getValue().certificateExpiry;
  }

  /** Returns the loaded certificate chain with its key. */
  public KeyStore.PrivateKeyEntry getOwnKey() {
    return Objects.requireNonNull(files.getValue().ownKey, "these contexts have no certificate");
  }

  /** Checks a client's certificate as a handshake would. */
  public void checkClientCertificate(X509Certificate certificate) throws CertificateException {
    files
        .getValue()
        .trustManager
        .checkClientTrusted(new X509Certificate[] {certificate}, "UNKNOWN");
  }

  public boolean isTrustedAuthority(X500Principal issuer) {
    return files.getValue().authorities.contains(issuer);
  }

  /** Reads the files again, and keeps the contexts if they are invalid. Blocks. */
  public void reloadFiles() {
    lastReloadNanos.set(System.nanoTime());
    files.reloadFiles();
  }

  /** Returns why the contexts are from an earlier version of the files, or an empty string. */
  public String getReloadError() {
    return files.getError();
  }

  SslContext getClientContext() {
    return files.getValue().client;
  }

  /** Returns true, to one caller, if the files have not been read recently. */
  boolean claimReload() {
    long lastNanos = lastReloadNanos.get();
    long nowNanos = System.nanoTime();
    return nowNanos - lastNanos > RELOAD_INTERVAL_NANOS
        && lastReloadNanos.compareAndSet(lastNanos, nowNanos);
  }

  private static Contexts createContexts(
      List<Path> paths, List<byte[]> contents, @Nullable Consumer<X509Certificate> serverCheck) {
    List<X509Certificate> authorities =
        new PemFile(paths.get(0), contents.get(0)).parseCertificates();
    try {
      TrustManagerFactory trust = createTrustManagers(authorities);
      SslContextBuilder client =
          SslContextBuilder.forClient()
              .protocols(PROTOCOL)
              .trustManager(trust)
              .endpointIdentificationAlgorithm("HTTPS");
      X509TrustManager trustManager = (X509TrustManager) trust.getTrustManagers()[0];
      KeyStore.PrivateKeyEntry ownKey = null;
      SslContext server = null;
      Instant certificateExpiry = Instant.MAX;
      if (paths.size() > 1) {
        PemFile certificateFile = new PemFile(paths.get(1), contents.get(1));
        X509Certificate[] chain =
            certificateFile.parseCertificates().toArray(X509Certificate[]::new);
        PrivateKey key = certificateFile.parsePrivateKey();
        client.keyManager(key, chain);
        ownKey = new KeyStore.PrivateKeyEntry(key, chain);
        certificateExpiry = chain[0].getNotAfter().toInstant();
        if (serverCheck != null) {
          serverCheck.accept(chain[0]);
          chain[0].checkValidity();

          trustManager.checkServerTrusted(chain, "UNKNOWN");
          trustManager.checkClientTrusted(chain, "UNKNOWN");
          server =
              SslContextBuilder.forServer(key, chain)
                  .sslProvider(SslProvider.OPENSSL)
                  .protocols(PROTOCOL)
                  .trustManager(trust)
                  .clientAuth(ClientAuth.OPTIONAL)
                  .build();
        }
      }
      return new Contexts(
          client.build(),
          server,
          authorities.stream()
              .map(X509Certificate::getSubjectX500Principal)
              .collect(Collectors.toSet()),
          certificateExpiry,
          trustManager,
          ownKey);
    } catch (IOException | GeneralSecurityException exception) {
      throw new IllegalArgumentException(
          "the certificates in %s are not valid: %s".formatted(paths, exception.getMessage()),
          exception);
    }
  }

  private static TrustManagerFactory createTrustManagers(List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return factory;
  }
}
