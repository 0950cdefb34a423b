package io.tenure.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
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
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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

  private record ServerRequirements(
      @Nullable String host, Consumer<X509Certificate> certificateCheck) {}

  private final ReloadingFiles<Contexts> files;
  private volatile long lastReloadNanos = System.nanoTime();

  private TlsContexts(List<Path> paths, @Nullable ServerRequirements serverCheck)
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
   * @param host the name or IP address by which peers connect, if it is known
   * @param certificateCheck throws {@link IllegalArgumentException} if a certificate does not suit
   *     this process
   * @throws UncheckedIOException if the clock is outside a certificate's validity, which may change
   */
  public static TlsContexts loadForServer(
      Path caFile,
      Path certificateFile,
      @Nullable String host,
      Consumer<X509Certificate> certificateCheck)
      throws IOException {
    return new TlsContexts(
        List.of(caFile, certificateFile), new ServerRequirements(host, certificateCheck));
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
    files.reloadFiles();
  }

  /** Returns why the contexts are from an earlier version of the files, or an empty string. */
  public String getReloadError() {
    return files.getError();
  }

  SslContext getClientContext() {
    return files.getValue().client;
  }

  /** Returns whether a client's files were not read just now. A server reloads periodically. */
  boolean isReloadDue() {
    return files.getValue().server == null
        && System.nanoTime() - lastReloadNanos > RELOAD_INTERVAL_NANOS;
  }

  /** Blocks also during another thread's reload, so that no connection uses the replaced files. */
  synchronized void reloadFilesIfDue() {
    if (isReloadDue()) {
      files.reloadFiles();
      lastReloadNanos = System.nanoTime();
    }
  }

  private static Contexts createContexts(
      List<Path> paths, List<byte[]> contents, @Nullable ServerRequirements serverCheck) {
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
        ownKey = new PemFile(paths.get(1), contents.get(1)).parseKeyWithChain();
        X509Certificate[] chain = (X509Certificate[]) ownKey.getCertificateChain();
        PrivateKey key = ownKey.getPrivateKey();
        client.keyManager(key, chain);
        certificateExpiry = chain[0].getNotAfter().toInstant();
        if (serverCheck != null) {
          serverCheck.certificateCheck.accept(chain[0]);
          checkServerCertificate(paths, chain[0], authorities);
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
      SslContext clientContext = client.build();
      if (serverCheck != null) {
        TrialHandshake.runHandshake(
            clientContext, Objects.requireNonNull(server), serverCheck.host);
      }
      return new Contexts(
          clientContext,
          server,
          authorities.stream()
              .map(X509Certificate::getSubjectX500Principal)
              .collect(Collectors.toSet()),
          certificateExpiry,
          trustManager,
          ownKey);
    } catch (IOException | GeneralSecurityException exception) {
      throw new IllegalArgumentException(
          "the certificates in %s are not valid: %s"
              .formatted(paths, findRootCause(exception).getMessage()),
          exception);
    }
  }

  private static Throwable findRootCause(Throwable failure) {
    return failure.getCause() == null ? failure : findRootCause(failure.getCause());
  }

  /**
   * Servers accept only what an authority in the CA file has issued directly. Otherwise every
   * intermediate of a shared root could issue a node's certificate.
   */
  private static void checkServerCertificate(
      List<Path> paths, X509Certificate leaf, List<X509Certificate> authorities) {
    if (authorities.stream()
        .map(X509Certificate::getSubjectX500Principal)
        .noneMatch(leaf.getIssuerX500Principal()::equals)) {
      throw new IllegalArgumentException(
          "the issuer '%s' of %s is not in %s; append the direct issuer's certificate there on every server"
              .formatted(leaf.getIssuerX500Principal(), paths.get(1), paths.get(0)));
    }

    Instant now = Instant.now();
    Instant start = leaf.getNotBefore().toInstant();
    Instant end = leaf.getNotAfter().toInstant();
    if (now.isBefore(start) || now.isAfter(end)) {
      String message =
          "%s %s: it is valid from %s to %s, and this machine's clock reads %s"
              .formatted(
                  paths.get(1),
                  now.isBefore(start) ? "is not valid yet" : "has expired",
                  start,
                  end,
                  now);
      throw new UncheckedIOException(message, new IOException(message));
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
