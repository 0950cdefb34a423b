package io.tenure.core.manager.health;

import io.tenure.core.manager.proto.ManagerStatus;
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

  /** A gateway reports every second. An older report is from one that has stopped. */
  private static final long MAX_GATEWAY_REPORT_AGE_MILLIS = 5_000;

  private final Map<String, SecurityStatus> statusesByServer;

  public SecurityWarnings(Map<String, SecurityStatus> statusesByServer) {
    this.statusesByServer = new TreeMap<>(statusesByServer);
  }

  /** Compares the servers that have security files and report to the leader. */
  public static SecurityWarnings fromStatus(ManagerStatus status) {
    Map<String, SecurityStatus> statuses = new TreeMap<>();
    status
        .getReportsByServerMap()
        .forEach((server, report) -> statuses.put(server, report.getSecurity()));
    for (ManagerStatus.Gateway gateway : status.getGatewaysList()) {
      if (gateway.getAgeMillis() <= MAX_GATEWAY_REPORT_AGE_MILLIS) {
        statuses.put(
            "gateway " + gateway.getReport().getAddress(), gateway.getReport().getSecurity());
      }
    }
    return new SecurityWarnings(statuses);
  }

  /** Compares the servers with each other. */
  List<Problem> listProblems() {
    List<Problem> problems = listErrors();
    Map<String, List<String>> serversByHash = groupServers(SecurityStatus::getAccessFileHash);
    if (serversByHash.size() > 1) {
      problems.add(
          new Problem(
              Problem.Kind.ACCESS_FILES_DIFFER,
              "the servers enforce different versions of access.yaml, so a revoked credential may"
                  + " still work: "
                  + formatHashes(serversByHash),
              "copy the current file to the other servers",
              serversByHash.values().stream().flatMap(List::stream).toList(),
              List.of()));
    }
    return problems;
  }

  /** Compares the servers with the access file that has {@code expectedHash}. */
  public List<String> listWarnings(String expectedHash) {
    List<String> warnings = new ArrayList<>(listErrors().stream().map(Problem::reason).toList());
    Map<String, List<String>> serversByHash = groupServers(SecurityStatus::getAccessFileHash);
    serversByHash.remove(expectedHash);
    if (!serversByHash.isEmpty()) {
      warnings.add(
          "this access.yaml has hash %s, but servers enforce a different version: %s"
              .formatted(expectedHash, formatHashes(serversByHash)));
    }
    return warnings;
  }

  private List<Problem> listErrors() {
    List<Problem> problems = new ArrayList<>();
    groupServers(SecurityStatus::getError)
        .forEach(
            (error, servers) ->
                problems.add(
                    new Problem(
                        Problem.Kind.SECURITY_FILE_INVALID,
                        "the previous version of a security file stays in force on %s: %s"
                            .formatted(formatServers(servers), error),
                        "correct the file or its owner; until then the server cannot start again",
                        servers,
                        List.of())));
    return problems;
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

  static String formatServers(List<String> servers) {
    int omittedCount = servers.size() - MAX_LISTED_SERVERS;
    return servers.stream().limit(MAX_LISTED_SERVERS).collect(Collectors.joining(", "))
        + (omittedCount > 0 ? " and %d more".formatted(omittedCount) : "");
  }
}
