package io.tenure.server.security;

import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.SecurityStatus;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.Network;
import io.tenure.runtime.Worker;
import io.tenure.transport.NettyEventLoop;
import io.tenure.transport.ReloadingFiles;
import io.tenure.transport.TlsContexts;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The certificates and the access policy of one node, manager or gateway. Thread-safe. */
public final class ServerSecurity {
  public static final String CA_FILE = "ca.pem";
  public static final String ACCESS_FILE = "access.yaml";

  private static final Logger LOG = LoggerFactory.getLogger(ServerSecurity.class);
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  private static final int MAX_ERROR_LENGTH = 1000;

  private record LoadedPolicy(AccessPolicy policy, String fileHash) {}

  private final CertificateKind kind;
  private final TlsContexts contexts;
  private final ReloadingFiles<LoadedPolicy> access;
  private volatile SecurityStatus status;
  private volatile RevokedCredentials clusterRevocations =
      RevokedCredentials.create(Revocations.getDefaultInstance());
  private volatile Instant nextWarningTime = Instant.MIN;

  /** Loads {@link #CA_FILE}, {@link #ACCESS_FILE}, and {@code KIND.pem} from {@code directory}. */
  public ServerSecurity(Path directory, CertificateKind kind) throws IOException {
    this(directory, kind, null);
  }

  /** Also requires that the certificate is valid for {@code host}, if that is not null. */
  public ServerSecurity(Path directory, CertificateKind kind, @Nullable String host)
      throws IOException {
    this.kind = kind;
    Path certificateFile = directory.resolve(kind + ".pem");
    contexts =
        TlsContexts.loadForServer(
            directory.resolve(CA_FILE),
            certificateFile,
            host,
            certificate -> {
              CertificateIdentity identity = CertificateIdentity.parse(certificate);
              if (identity.kind() != kind) {
                throw new IllegalArgumentException(
                    "%s holds %s; expected OU=%s and the extended key usage serverAuth"
                        .formatted(certificateFile, identity, kind));
              }
            });
    Path accessFile = directory.resolve(ACCESS_FILE);
    access =
        new ReloadingFiles<>(
            List.of(accessFile), contents -> loadPolicy(accessFile, contents.getFirst()));
    status = createStatus();
  }

  private static LoadedPolicy loadPolicy(Path accessFile, byte[] content) {
    AccessPolicy policy = AccessPolicy.parse(accessFile, content);
    String error = policy.findRevocationLimitError();
    if (error != null) {
      LOG.error("{} is in force here; {}", accessFile, error);
    }
    return new LoadedPolicy(policy, AccessFile.computeHash(content));
  }

  /** Returns which access file is in force, and why a newer security file is not. */
  public SecurityStatus getStatus() {
    return status;
  }

  /** Returns what the access file in force revokes. */
  public Revocations getRevocations() {
    return access.getValue().policy().getRevocations();
  }

  /** Replaces the credentials that are refused because any node's access file revokes them. */
  public void setClusterRevocations(Revocations revocations) {
    clusterRevocations = RevokedCredentials.create(revocations);
  }

  public TlsContexts getTlsContexts() {
    return contexts;
  }

  /**
   * Does the expensive checks of what a peer presented.
   *
   * @param certificate the certificate that the TLS handshake verified, if any
   */
  public PeerCredential verifyCredential(@Nullable X509Certificate certificate, Authenticate frame)
      throws AuthenticationException {
    Delegation delegation = frame.delegation();
    try {
      return new PeerCredential(
          certificate == null ? null : CertificateIdentity.parse(certificate),
          frame.token().isEmpty() ? "" : AccessTokens.hashToken(frame.token()),
          delegation == null
              ? null
              : Delegations.verifyDelegation(delegation, certificate, contexts, Instant.now()));
    } catch (IllegalArgumentException exception) {
      throw new AuthenticationException(String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the principal that {@code credential} identifies now. It does not block. */
  public Principal authenticate(PeerCredential credential) throws AuthenticationException {
    checkIssuer(credential.certificate());
    checkIssuer(credential.delegator());
    clusterRevocations.checkCredential(credential);
    return access.getValue().policy().authenticate(credential, Instant.now());
  }

  /**
   * Returns what this process presents to nodes for an authenticated caller, or null if it needs a
   * delegation.
   */
  public @Nullable Authenticate findForwardedCredential(
      @Nullable X509Certificate certificate, String token) {
    if (!token.isEmpty()) {
      return new Authenticate(token, null);
    }
    return kind == CertificateKind.NODE
        ? new Authenticate("", Delegation.createUnsigned(Objects.requireNonNull(certificate)))
        : null;
  }

  /** Returns the subject that delegations to this process must name, or null if it needs none. */
  @Nullable X500Principal findDelegateSubject() {
    return kind == CertificateKind.GATEWAY ? getOwnCertificate().getSubjectX500Principal() : null;
  }

  /** Throws unless {@code delegation} lets this process act for {@code holder}. */
  void checkOwnDelegation(X509Certificate holder, Delegation delegation)
      throws AuthenticationException {
    if (!Arrays.equals(delegation.certificate(), Delegation.createUnsigned(holder).certificate())) {
      throw new AuthenticationException("the delegation is not from the connection's certificate");
    }
    verifyCredential(getOwnCertificate(), new Authenticate("", delegation));
  }

  private X509Certificate getOwnCertificate() {
    return (X509Certificate) contexts.getOwnKey().getCertificate();
  }

  private void checkIssuer(@Nullable CertificateIdentity certificate)
      throws AuthenticationException {
    if (certificate != null && !contexts.isTrustedAuthority(certificate.issuer())) {
      throw new AuthenticationException(
          "the issuer of %s is not in the server's %s, which must hold '%.200s' itself"
              .formatted(certificate, CA_FILE, certificate.issuer()));
    }
  }

  /**
   * Returns a network that admits only authenticated peers. The files are reloaded for as long as
   * {@code loop} runs.
   */
  public Network createNetwork(NettyEventLoop loop, Worker.Factory workers) {
    SecureNetwork network = new SecureNetwork(this, loop);
    Worker worker = workers.createWorker("security");
    loop.execute(() -> network.scheduleReload(worker));
    return network;
  }

  /**
   * Creates a further network, for connections that only send heartbeats. It reloads no file, and
   * the receivers close its connections once this process's credential is invalid.
   */
  public Network createHeartbeatNetwork(NettyEventLoop loop) {
    return new SecureNetwork(this, loop);
  }

  void reloadFiles() {
    contexts.reloadFiles();
    access.reloadFiles();
    status = createStatus();
    Instant now = Instant.now();
    if (now.isAfter(nextWarningTime)
        && now.plus(EXPIRY_WARNING_PERIOD).isAfter(contexts.getCertificateExpiry())) {
      nextWarningTime = now.plus(Duration.ofDays(1));
      LOG.warn(
          "This process's certificate expires at {}; renew it with 'tenure security certificate'",
          contexts.getCertificateExpiry());
    }
  }

  private SecurityStatus createStatus() {
    String error =
        Stream.of(access.getError(), contexts.getReloadError())
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining("; "));
    return SecurityStatus.newBuilder()
        .setAccessFileHash(access.getValue().fileHash())
        .setError(error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH)))
        .build();
  }
}
