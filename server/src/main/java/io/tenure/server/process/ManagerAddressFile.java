package io.tenure.server.process;

import io.tenure.runtime.Address;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the managers' addresses that a node has learned, so that it can restart after all
 * configured ones were replaced.
 *
 * <p>The first line has the configured addresses, and the second the learned ones. A node that is
 * configured differently ignores the file, so a copied directory does not contact its source
 * cluster.
 */
final class ManagerAddressFile {
  private static final Logger LOG = LoggerFactory.getLogger(ManagerAddressFile.class);
  static final String NAME = "managers";

  private final Path path;
  private final List<Address> configuredAddresses;
  private List<Address> learnedAddresses = List.of();
  private boolean failureLogged;

  ManagerAddressFile(Path dataDirectory, List<Address> configuredAddresses) {
    this.path = dataDirectory.resolve(NAME);
    this.configuredAddresses = configuredAddresses;
    try {
      List<String> lines = FileStatus.exists(path) ? Files.readAllLines(path) : List.of();
      if (lines.size() == 2 && lines.getFirst().equals(formatAddresses(configuredAddresses))) {
        learnedAddresses = Address.parseList(lines.getLast());
      }
    } catch (IOException | IllegalArgumentException exception) {
      LOG.warn("Ignoring {}, which cannot be read: {}", path, exception.toString());
    }
  }

  /** Returns the configured addresses, followed by the other learned ones. */
  List<Address> getAddresses() {
    return Stream.concat(configuredAddresses.stream(), learnedAddresses.stream())
        .distinct()
        .toList();
  }

  /** Stores {@code addresses} if one is new. After a failure, the next call tries again. */
  void saveAddresses(List<Address> addresses) {
    if (getAddresses().containsAll(addresses)) {
      return;
    }
    String content =
        formatAddresses(configuredAddresses) + "\n" + formatAddresses(addresses) + "\n";
    try {
      FileOperations.replaceFile(path, NAME + ".tmp", content.getBytes(StandardCharsets.UTF_8));
      learnedAddresses = addresses;
    } catch (IOException exception) {
      if (!failureLogged) {
        LOG.warn("Cannot write {}: {}", path, exception.toString());
      }
      failureLogged = true;
    }
  }

  private static String formatAddresses(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}
