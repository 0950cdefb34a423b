package io.tenure.cli.local;

import java.nio.file.Path;

/**
 * The names and directories of one host's nodes. They are the same whether the nodes share a
 * process or not, so a host can switch without moving data.
 */
public record NodeGroupLayout(Path dataDirectory) {
  public static final int MAX_NODE_COUNT = 100;

  /** What a node needs for its files, its peers and a thousand clients. */
  public static final int MIN_DESCRIPTORS_PER_NODE = 4096;

  static final String PROCESS_NAME = "nodes";

  public static String formatNodeName(String hostName, int index) {
    return hostName + "-" + index;
  }

  public Path getNodeDirectory(int index) {
    return dataDirectory.resolve("node-" + index);
  }

  /** Returns the directory of the shared process's pid file and log. */
  public Path getProcessDirectory() {
    return dataDirectory.resolve(PROCESS_NAME);
  }
}
