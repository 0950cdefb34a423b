package io.tenure.protocol.access;

import io.tenure.protocol.Keys;
import io.tenure.protocol.Role;
import io.tenure.runtime.Connection;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** An authenticated identity with what it may do. Immutable. */
public final class Principal {
  /** The peer of every connection in a cluster without security. */
  public static final Principal UNRESTRICTED =
      new Principal("", Set.of(Role.values()), /* admin= */ true, /* metrics= */ true, Map.of());

  /** A caller without a valid credential. */
  public static final Principal ANONYMOUS =
      new Principal("anonymous", Set.of(), /* admin= */ false, /* metrics= */ false, Map.of());

  private final String name;
  private final Set<Role> connectionRoles;
  private final boolean admin;
  private final boolean metrics;
  private final Map<Permission, Set<String>> prefixes;
  private final Map<Permission, byte[][]> encodedPrefixes = new EnumMap<>(Permission.class);

  /**
   * Creates a principal.
   *
   * @param connectionRoles the kinds of connection that it may open
   * @param admin whether it has every permission on every key, and may operate the cluster
   * @param metrics whether it may read metrics, which describe the whole cluster
   */
  public Principal(
      String name,
      Set<Role> connectionRoles,
      boolean admin,
      boolean metrics,
      Map<Permission, Set<String>> prefixes) {
    this.name = name;
    this.connectionRoles = Set.copyOf(connectionRoles);
    this.admin = admin;
    this.metrics = metrics;
    this.prefixes = Map.copyOf(prefixes);
    for (Permission permission : Permission.values()) {
      encodedPrefixes.put(
          permission,
          prefixes.getOrDefault(permission, Set.of()).stream()
              .sorted()
              .map(prefix -> prefix.getBytes(StandardCharsets.UTF_8))
              .toArray(byte[][]::new));
    }
  }

  /** Returns the peer of a connection that a listener accepted. */
  public static Principal getPeer(Connection connection) {
    return connection instanceof AuthenticatedConnection authenticated
        ? authenticated.getPrincipal()
        : UNRESTRICTED;
  }

  public String getName() {
    return name;
  }

  public boolean isAdmin() {
    return admin;
  }

  public boolean canReadMetrics() {
    return admin || metrics;
  }

  public boolean canConnectAs(Role role) {
    return connectionRoles.contains(role);
  }

  /**
   * Returns whether {@code permission} covers a key or lock name, and thereby everything that a
   * listing or feed with that prefix returns. Only an internal prefix covers internal keys.
   */
  public boolean hasPermission(Permission permission, byte[] key) {
    if (admin) {
      return true;
    }
    for (byte[] prefix : getPrefixes(permission)) {
      if (Keys.hasPrefix(key, 0, key.length, prefix)
          && (!Keys.isInternal(key) || Keys.isInternal(prefix))) {
        return true;
      }
    }
    return false;
  }

  public boolean hasPermissionOnAnyKey(Permission permission) {
    return admin || getPrefixes(permission).length > 0;
  }

  /** Returns the error message for a {@code key} that {@code permission} does not cover. */
  public String describeDenial(Permission permission, byte[] key) {
    String consumerName = Keys.findConsumerName(key);
    if (consumerName != null) {
      return consumerName.isEmpty()
          ? describeAdminDenial()
          : "principal '%s' has no consumers permission on %s"
              .formatted(name, Keys.formatKey(consumerName.getBytes(StandardCharsets.UTF_8)));
    }
    List<String> granted =
        Arrays.stream(getPrefixes(permission))
            .filter(prefix -> !Keys.isInternal(prefix))
            .limit(8)
            .map(Keys::formatKey)
            .toList();
    return "principal '%s' has no %s permission on %s%s"
        .formatted(
            name,
            permission,
            key.length == 0 ? "all keys" : Keys.formatKey(key),
            granted.isEmpty() ? "" : "; its prefixes include " + String.join(", ", granted));
  }

  /** Returns the error message for an action that only an admin may take. */
  public String describeAdminDenial() {
    return "principal '%s' has no admin permission".formatted(name);
  }

  private byte[][] getPrefixes(Permission permission) {
    return Objects.requireNonNull(encodedPrefixes.get(permission));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Principal principal
        && name.equals(principal.name)
        && admin == principal.admin
        && metrics == principal.metrics
        && connectionRoles.equals(principal.connectionRoles)
        && prefixes.equals(principal.prefixes);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
