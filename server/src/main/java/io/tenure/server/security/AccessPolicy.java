package io.tenure.server.security;

import io.tenure.core.manager.cluster.RevocationSets;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Permission;
import io.tenure.protocol.access.Principal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Maps credentials to principals, as one version of the access file defines them. Immutable. */
public final class AccessPolicy {
  private static final Set<Role> CLIENT_ROLES =
      Set.of(Role.CLIENT, Role.FEED, Role.FORWARDING, Role.FORWARDED_FEED);
  private static final Set<Role> ADMIN_CERTIFICATE_ROLES =
      Set.of(Role.CLIENT, Role.FEED, Role.FORWARDING, Role.FORWARDED_FEED, Role.BOOTSTRAP);

  // No client's name has a colon.
  private static final Principal NODE =
      new Principal(
          "tenure:node",
          Set.of(
              Role.CLIENT,
              Role.FEED,
              Role.REPLICATION,
              Role.TRANSFER,
              Role.NODE,
              Role.GATEWAY,
              Role.GRANT_QUERY,
              Role.STANDBY),
          /* admin= */ true,
          /* metrics= */ true,
          Map.of());

  /** A follower opens NODE connections to relay the links of nodes that cannot reach the leader. */
  private static final Principal MANAGER =
      new Principal(
          "tenure:manager",
          Set.of(Role.MANAGER, Role.NODE, Role.SITE),
          /* admin= */ false,
          /* metrics= */ false,
          Map.of());

  /** It has no prefix, so its own connections get only the map. */
  private static final Principal GATEWAY =
      new Principal(
          "tenure:gateway",
          Set.of(Role.CLIENT, Role.GATEWAY),
          /* admin= */ false,
          /* metrics= */ false,
          Map.of());

  private record Client(Principal withToken, Principal withCertificate) {}

  private record Token(Principal principal, Instant expiry) {}

  private final Map<String, Client> clientsByName = new HashMap<>();
  private final Map<String, Token> tokensByHash = new HashMap<>();
  private final Revocations revocations;
  private final RevokedCredentials revokedCredentials;

  /** Creates the policy of {@code access}, or throws {@link IllegalArgumentException}. */
  public AccessPolicy(AccessFile access) {
    try {
      access.roles.forEach(AccessPolicy::checkRole);
      revocations =
          Revocations.newBuilder()
              .addAllCertificateSerialNumbers(
                  access.revokedCertificates.stream()
                      .map(serial -> parseSerialNumber(serial).toString(16))
                      .toList())
              .addAllTokenHashes(
                  access.revokedTokens.stream()
                      .map(hash -> parseTokenHash(hash, "an entry of revoked_tokens"))
                      .toList())
              .build();
      revokedCredentials = RevokedCredentials.create(revocations);
      access.principals.forEach((name, entry) -> addClient(name, entry, access.roles));
    } catch (IllegalArgumentException exception) {
      throw AccessFile.redactTokens(exception);
    }
  }

  /**
   * Returns the policy of {@code file}, or throws an {@link IllegalArgumentException} naming it.
   */
  public static AccessPolicy parse(Path file, byte[] content) {
    AccessFile access = AccessFile.parse(file, content);
    try {
      return new AccessPolicy(access);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          file + " is invalid: " + exception.getMessage(), exception);
    }
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code name} is valid for a principal, role or
   * certificate.
   */
  public static void checkName(String parameter, String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")) {
      throw new IllegalArgumentException(
          "%s name '%s' must have 1 to 64 letters, digits or characters of '._@-', and start with a letter or digit"
              .formatted(parameter, name));
    }
  }

  /**
   * Returns the principal of {@code credential}. A token takes precedence over a certificate, which
   * must still be valid.
   */
  Principal authenticate(PeerCredential credential, Instant now) throws AuthenticationException {
    revokedCredentials.checkCredential(credential);
    CertificateIdentity certificate = credential.certificate();
    checkCertificate(certificate, now);
    CertificateIdentity delegator = credential.delegator();
    if (delegator != null) {
      checkCertificate(delegator, now);
      return getClient(delegator.name()).withToken;
    }
    if (!credential.tokenHash().isEmpty()) {
      Token token = tokensByHash.get(credential.tokenHash());
      if (token == null) {
        throw new AuthenticationException("the access token is expired, unknown or revoked");
      }
      if (now.isAfter(token.expiry)) {
        throw new AuthenticationException(
            "the access token of principal '%s' expired at %s"
                .formatted(token.principal.getName(), token.expiry));
      }
      return token.principal;
    }
    if (certificate == null) {
      throw new AuthenticationException(
          "an access token, or a client certificate from this cluster's authority, is required");
    }
    return switch (certificate.kind()) {
      case CLIENT -> getClient(certificate.name()).withCertificate;
      case NODE -> NODE;
      case MANAGER -> MANAGER;
      case GATEWAY -> GATEWAY;
    };
  }

  /** Returns why the managers cannot spread all of this policy's revocations, or null. */
  public @Nullable String findRevocationLimitError() {
    int tokenCount = revocations.getTokenHashesCount();
    int certificateCount = revocations.getCertificateSerialNumbersCount();
    return Math.max(tokenCount, certificateCount) <= RevocationSets.MAX_STORED_COUNT
        ? null
        : ("the access file revokes %d tokens and %d certificates, but the managers spread at most"
                + " %d of each. A server without this file may accept the others, so copy it to"
                + " every node, manager and gateway")
            .formatted(tokenCount, certificateCount, RevocationSets.MAX_STORED_COUNT);
  }

  Revocations getRevocations() {
    return revocations;
  }

  private static void checkCertificate(@Nullable CertificateIdentity certificate, Instant now)
      throws AuthenticationException {
    if (certificate != null && now.isAfter(certificate.expiry())) {
      throw new AuthenticationException(certificate + " expired at " + certificate.expiry());
    }
  }

  private Client getClient(String name) throws AuthenticationException {
    Client client = clientsByName.get(name);
    if (client == null) {
      throw new AuthenticationException("principal '%s' is not in the access file".formatted(name));
    }
    return client;
  }

  private void addClient(
      String name, AccessFile.PrincipalEntry entry, Map<String, AccessFile.RoleEntry> rolesByName) {
    checkName("principal", name);
    boolean admin = false;
    boolean metrics = false;
    Map<Permission, Set<String>> prefixes = new EnumMap<>(Permission.class);
    for (String roleName : entry.roles) {
      AccessFile.RoleEntry role = rolesByName.get(roleName);
      if (role == null) {
        throw new IllegalArgumentException(
            "principal '%s' has the unknown role '%s'; the roles are %s"
                .formatted(name, roleName, rolesByName.keySet()));
      }
      admin |= role.admin;
      metrics |= role.metrics;
      for (Permission permission : Permission.values()) {
        Set<String> granted = prefixes.computeIfAbsent(permission, _ -> new HashSet<>());
        granted.addAll(getPrefixes(role, permission));
        if (permission != Permission.FEED) {
          role.consumers.forEach(consumer -> granted.add(Keys.getConsumerPrefix(consumer)));
          role.consumers.forEach(consumer -> granted.add(Keys.getBaseCursorPrefix(consumer)));
        }
      }
    }
    Principal principal = new Principal(name, CLIENT_ROLES, admin, metrics, prefixes);
    clientsByName.put(
        name,
        new Client(
            principal,
            admin
                ? new Principal(name, ADMIN_CERTIFICATE_ROLES, admin, metrics, prefixes)
                : principal));
    entry.tokens.forEach(token -> addToken(principal, token));
  }

  private void addToken(Principal principal, AccessFile.TokenEntry token) {
    String subject = "a token of principal '%s'".formatted(principal.getName());
    String hash = parseTokenHash(token.sha256(), "sha256 of " + subject);
    try {
      if (tokensByHash.put(hash, new Token(principal, token.parseExpiry())) != null) {
        throw new IllegalArgumentException(subject + " appears twice");
      }
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          "expires of %s is '%s'; expected an instant such as 2030-01-31T00:00:00Z"
              .formatted(subject, token.expires()),
          exception);
    }
  }

  private static void checkRole(String name, AccessFile.RoleEntry role) {
    checkName("role", name);
    for (String consumer : role.consumers) {
      if (!consumer.matches("[^/{}]+")) {
        throw new IllegalArgumentException(
            "consumer name '%s' of role '%s' is empty or has one of '/{}'"
                .formatted(consumer, name));
      }
    }
    for (Permission permission : Permission.values()) {
      if (getPrefixes(role, permission).stream()
          .anyMatch(prefix -> prefix.startsWith(Keys.INTERNAL_PREFIX))) {
        throw new IllegalArgumentException(
            "role '%s' grants %s on internal keys; list consumer names instead"
                .formatted(name, permission));
      }
    }
  }

  private static List<String> getPrefixes(AccessFile.RoleEntry role, Permission permission) {
    return switch (permission) {
      case READ -> role.read;
      case WRITE -> role.write;
      case LOCK -> role.lock;
      case FEED -> role.feed;
    };
  }

  private static String parseTokenHash(String hash, String subject) {
    if (!hash.matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException(subject + " is not 64 hexadecimal digits");
    }
    return hash.toLowerCase(Locale.ROOT);
  }

  private static BigInteger parseSerialNumber(String serial) {
    if (!serial.matches("\\p{XDigit}[\\p{XDigit}:]*")) {
      throw new IllegalArgumentException(
          "certificate serial number '%s' is not hexadecimal".formatted(serial));
    }
    return new BigInteger(serial.replace(":", ""), 16);
  }
}
