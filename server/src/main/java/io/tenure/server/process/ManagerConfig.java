package io.tenure.server.process;

import io.tenure.core.manager.ManagerSettings;
import io.tenure.runtime.Address;
import java.nio.file.Path;

/** What a {@link ManagerProcess} is started with. */
public record ManagerConfig(Path dataDirectory, Address listenAddress, ManagerSettings settings) {
  public static final String RAFT_DIRECTORY = "raft";

  public ManagerConfig {
    settings.validate();
  }
}
