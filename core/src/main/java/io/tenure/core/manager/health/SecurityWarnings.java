package io.tenure.core.manager.health;

import io.tenure.core.manager.proto.SecurityStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Describes the servers whose security files are invalid, or whose access files differ. */
public final class SecurityWarnings {
  private static final int MAX_LISTED_SERVERS = 8;

  private final Map<String, SecurityStatus> statusesByServer;

  public SecurityWarnings(Map<String, SecurityStatus> statusesByServer) {
    this.statusesByServer = new TreeMap<>(statusesByServer);
  }

  /** Returns the name under which the manager at {@code address} is listed beside the nodes. */
  public static String formatManagerName(String address) {
    return "manager " + address;
  }

  /** Compares the servers with each other. */
  public List<String> listWarnings() {
    List<String> warnings = listErrors();
    Map<String, List<String>> serversByHash = groupServers(SecurityStatus::getAccessFileHash);
    if (serversByHash.size() > 1) {
      warnings.add(
          "the servers enforce different versions of access.yaml, so a revoked credential may still"
              + " work: "
              + formatHashes(serversByHash));
    }
    return warnings;
  }

  /** Compares the servers with the access file that has {@code expectedHash}. */
  public List<String> listWarnings(String expectedHash) {
    List<String> warnings = listErrors();
    Map<String, List<String>> serversByHash = groupServers(SecurityStatus::getAccessFileHash);
    serversByHash.remove(expectedHash);
    if (!serversByHash.isEmpty()) {
      warnings.add(
          "this access.yaml has hash %s, but servers enforce a different version: %s"
              .formatted(expectedHash, formatHashes(serversByHash)));
    }
    return warnings;
  }

  private List<String> listErrors() {
    List<String> warnings = new ArrayList<>();
    groupServers(SecurityStatus::getError)
        .forEach(
            (error, servers) ->
                warnings.add(
                    "the previous version of a security file stays in force on %s: %s"
                        .formatted(formatServers(servers), error)));
    return warnings;
  }

  /** Groups the servers for which {@code field} is not empty by its value. */
  private Map<String, List<String>> groupServers(Function<SecurityStatus, String> field) {
    Map<String, List<String>> serversByValue = new TreeMap<>();
    statusesByServer.forEach(
        (server, status) ->
            serversByValue
                .computeIfAbsent(field.apply(status), _ -> new ArrayList<>())
                .add(server));
    serversByValue.remove("");
    return serversByValue;
  }

  private static String formatHashes(Map<String, List<String>> serversByHash) {
    return serversByHash.entrySet().stream()
        .map(entry -> "hash %s on %s".formatted(entry.getKey(), formatServers(entry.getValue())))
        .collect(Collectors.joining("; "));
  }

  private static String formatServers(List<String> servers) {
    int omittedCount = servers.size() - MAX_LISTED_SERVERS;
    return servers.stream().limit(MAX_LISTED_SERVERS).collect(Collectors.joining(", "))
        + (omittedCount > 0 ? " and %d more".formatted(omittedCount) : "");
  }
}
