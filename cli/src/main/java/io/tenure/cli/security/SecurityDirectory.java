package io.tenure.cli.security;

import io.tenure.server.security.AccessFile;
import io.tenure.server.security.AccessPolicy;
import io.tenure.server.security.AccessTokens;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import io.tenure.transport.PemFile;
import io.tenure.transport.ReloadingFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An operator's directory with the certificate authority and the access file. No certificate or key
 * is ever overwritten.
 */
public record SecurityDirectory(Path path) {
  public static final String ADMIN = "admin";

  private static final String AUTHORITY_KEY_FILE = "ca-key.pem";
  private static final int REVOCATION_RESERVE_BYTES = 1 << 20;
  private static final String PRIVATE_MODE = "rw-------";
  private static final String PUBLIC_MODE = "rw-r--r--";
  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");

  public Path getCaFile() {
    return path.resolve(ServerSecurity.CA_FILE);
  }

  public Path getAccessFile() {
    return path.resolve(ServerSecurity.ACCESS_FILE);
  }

  public Path getCertificateFile(String name) {
    return path.resolve(name + ".pem");
  }

  /**
   * Creates the authority, the certificates of nodes, managers, gateways and the first admin, and
   * last the access file.
   */
  public void initialize(List<String> hosts, Instant expiry) throws IOException {
    CertifiedKey authority = CertificateAuthority.createAuthority();
    Map<Path, CertifiedKey> keysByFile = new LinkedHashMap<>();
    keysByFile.put(path.resolve(AUTHORITY_KEY_FILE), authority);
    for (CertificateKind kind :
        List.of(CertificateKind.NODE, CertificateKind.MANAGER, CertificateKind.GATEWAY)) {
      keysByFile.put(
          getCertificateFile(kind.toString()),
          createCertificate(authority, kind, kind.toString(), hosts, expiry));
    }
    CertifiedKey admin =
        createCertificate(authority, CertificateKind.CLIENT, ADMIN, List.of(), expiry);
    keysByFile.put(getCertificateFile(ADMIN), admin);

    AccessFile access = new AccessFile();
    access.roles.computeIfAbsent(ADMIN, _ -> new AccessFile.RoleEntry()).admin = true;
    getOrAddPrincipal(access, ADMIN, List.of(ADMIN))
        .issuedCertificates
        .add(formatSerialNumber(admin));

    checkAbsent(List.of(getCaFile(), getAccessFile()));
    checkAbsent(keysByFile.keySet());
    Files.createDirectories(path);
    for (Map.Entry<Path, CertifiedKey> entry : keysByFile.entrySet()) {
      createKeyFile(entry.getKey(), entry.getValue());
    }
    createFile(
        getCaFile(), authority.encodeCertificate().getBytes(StandardCharsets.UTF_8), PUBLIC_MODE);
    createFile(getAccessFile(), access.toBytes(), PUBLIC_MODE);
  }

  /**
   * Writes a certificate for a node, manager or gateway to {@code outputFile}, and returns its
   * serial number.
   */
  public String issueServerCertificate(
      CertificateKind kind, String name, List<String> hosts, Instant expiry, Path outputFile)
      throws IOException {
    CertifiedKey key = createCertificate(loadAuthority(), kind, name, hosts, expiry);
    createKeyFile(outputFile, key);
    return formatSerialNumber(key);
  }

  /**
   * Writes a certificate for a principal, which is created with {@code roles} if it is new, and
   * returns its serial number.
   */
  public String issueClientCertificate(
      String name, List<String> roles, Instant expiry, Path outputFile) throws IOException {
    CertifiedKey key =
        createCertificate(loadAuthority(), CertificateKind.CLIENT, name, List.of(), expiry);
    createKeyFile(outputFile, key);
    try {
      updateAccess(
          access ->
              getOrAddPrincipal(access, name, roles)
                  .issuedCertificates
                  .add(formatSerialNumber(key)));
    } catch (IOException | RuntimeException exception) {
      Files.delete(outputFile);
      throw exception;
    }
    return formatSerialNumber(key);
  }

  /**
   * Returns a new token of a principal, which is created with {@code roles} if it is new. Only its
   * hash is stored.
   */
  public String createToken(String name, List<String> roles, Instant expiry) throws IOException {
    String token = AccessTokens.createToken();
    var entry =
        new AccessFile.TokenEntry(
            AccessTokens.hashToken(token), expiry.truncatedTo(ChronoUnit.SECONDS).toString());
    updateAccess(access -> getOrAddPrincipal(access, name, roles).tokens.add(entry));
    return token;
  }

  /** Returns the hash of the access file, or throws if a server would not load it. */
  public String validateAccess() throws IOException {
    byte[] content = ReloadingFiles.readFile(getAccessFile());
    var _ = AccessPolicy.parse(getAccessFile(), content);
    return AccessFile.computeHash(content);
  }

  /**
   * Applies {@code change} to the access file atomically and removes its expired tokens, unless a
   * server would not load the result.
   */
  public void updateAccess(Consumer<AccessFile> change) throws IOException {
    Path file = getAccessFile().toRealPath();
    try (FileChannel lockChannel = openLockFile(file);
        var _ = lockChannel.lock()) {
      byte[] oldContent = ReloadingFiles.readFile(file);
      AccessFile access = AccessFile.parse(file, oldContent);
      long oldGrantCount = countGrants(access);
      change.accept(access);
      boolean granting = countGrants(access) > oldGrantCount;
      var _ = new AccessPolicy(access);
      access.removeExpiredTokens(Instant.now());
      byte[] content = access.toBytes();
      int maxBytes = ReloadingFiles.MAX_FILE_BYTES - (granting ? REVOCATION_RESERVE_BYTES : 0);
      if (content.length > maxBytes) {
        throw new IllegalArgumentException(
            "%s would have %d bytes; the limit is %d. Revoke unused principals and tokens first"
                .formatted(file, content.length, maxBytes));
      }
      FileOperations.replaceSharedFile(file, ".access.tmp", content);
    }
  }

  private static long countGrants(AccessFile access) {
    return access.roles.size()
        + access.principals.values().stream()
            .mapToLong(principal -> principal.tokens.size() + principal.issuedCertificates.size())
            .sum();
  }

  /** Whoever creates the lock file, everyone who may write {@code accessFile} can open it. */
  private static FileChannel openLockFile(Path accessFile) throws IOException {
    Path lockFile = accessFile.resolveSibling(".access.lock");
    try {
      Files.createFile(lockFile);
      PosixFileAttributes attributes = Files.readAttributes(accessFile, PosixFileAttributes.class);
      Set<PosixFilePermission> mode = new HashSet<>(attributes.permissions());
      mode.add(PosixFilePermission.OWNER_WRITE);
      Files.setPosixFilePermissions(lockFile, mode);
      FileOperations.trySetOwnership(lockFile, attributes);
    } catch (FileAlreadyExistsException _) {
      // An earlier or concurrent command has created it.
    }
    return FileChannel.open(lockFile, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
  }

  /** A new credential never changes the roles of a principal's earlier credentials. */
  private static AccessFile.PrincipalEntry getOrAddPrincipal(
      AccessFile access, String name, List<String> roles) {
    AccessFile.PrincipalEntry principal = access.principals.get(name);
    if (principal == null) {
      if (roles.isEmpty()) {
        throw new IllegalArgumentException(
            "principal '%s' is new, so it needs a --role; the roles are %s"
                .formatted(name, access.roles.keySet()));
      }
      principal = new AccessFile.PrincipalEntry();
      principal.roles.addAll(roles);
      access.principals.put(name, principal);
    } else if (!roles.isEmpty() && !Set.copyOf(roles).equals(Set.copyOf(principal.roles))) {
      throw new IllegalArgumentException(
          "principal '%s' has the roles %s, not %s; use another name, or change its roles in %s"
              .formatted(name, principal.roles, roles, ServerSecurity.ACCESS_FILE));
    }
    return principal;
  }

  private CertifiedKey loadAuthority() throws IOException {
    Path file = path.resolve(AUTHORITY_KEY_FILE);
    KeyStore.PrivateKeyEntry entry =
        new PemFile(file, Files.readAllBytes(file)).parseKeyWithChain();
    CertifiedKey authority =
        new CertifiedKey((X509Certificate) entry.getCertificate(), entry.getPrivateKey());
    if (!new PemFile(getCaFile(), Files.readAllBytes(getCaFile()))
        .parseCertificates()
        .contains(authority.certificate())) {
      throw new IllegalArgumentException(
          "the authority of %s is not in %s, so servers would refuse its certificates"
              .formatted(file, getCaFile()));
    }
    return authority;
  }

  private static CertifiedKey createCertificate(
      CertifiedKey authority, CertificateKind kind, String name, List<String> hosts, Instant expiry)
      throws IOException {
    AccessPolicy.checkName(kind.toString(), name);
    Set<String> allHosts = new LinkedHashSet<>(LOOPBACK_HOSTS);
    hosts.forEach(host -> allHosts.add(host.strip()));
    return CertificateAuthority.issueCertificate(authority, kind, name, allHosts, expiry);
  }

  private static String formatSerialNumber(CertifiedKey key) {
    return key.certificate().getSerialNumber().toString(16);
  }

  private static void checkAbsent(Collection<Path> files) throws IOException {
    for (Path file : files) {
      if (FileStatus.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(file.toString());
      }
    }
  }

  /**
   * One file holds the certificate and its key, so that a reload never sees one without the other.
   */
  private void createKeyFile(Path file, CertifiedKey key) throws IOException {
    createFile(
        file,
        (key.encodeCertificate() + key.encodePrivateKey()).getBytes(StandardCharsets.UTF_8),
        PRIVATE_MODE);
  }

  /**
   * A file in this directory gets the directory's owner, so that a command run by root leaves
   * nothing that the servers' user cannot read.
   */
  private void createFile(Path file, byte[] content, String mode) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    Files.write(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    if (Files.isSameFile(Objects.requireNonNull(file.toAbsolutePath().getParent()), path)) {
      FileOperations.trySetOwnership(file, Files.readAttributes(path, PosixFileAttributes.class));
    }
  }
}
