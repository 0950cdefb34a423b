package io.tenure.peers.cluster;

import java.nio.file.Path;

/** Where a cluster runs. {@code directory} receives its logs and, until it stops, its data. */
public record ClusterSpec(
    Path executable, Path directory, CpuSet cpuSet, int basePort, int partitionCount) {
  /** A cluster uses at most this many ports, starting at {@code basePort}. */
  public static final int PORT_COUNT = 100;

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public String formatAddress(int portOffset) {
    return "127.0.0.1:" + (basePort + portOffset);
  }
}
