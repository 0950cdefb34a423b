package io.tenure.cli.server;

import io.tenure.core.manager.ManagerSettings;
import io.tenure.http.HttpConfig;
import io.tenure.http.HttpService;
import io.tenure.runtime.Address;
import io.tenure.server.process.ManagerConfig;
import io.tenure.server.process.ManagerProcess;
import io.tenure.server.settings.SettingsBinder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure manager run}. */
@Command(
    name = "run",
    description = "Run a manager. A new one waits for 'tenure init'.",
    sortOptions = false)
final class ManagerRunCommand implements ServerCommand {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of the manager's data. Created if absent.")
  Path dataDirectory;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7800",
      paramLabel = "HOST:PORT",
      description = "The address to bind. Default: ${DEFAULT-VALUE}.")
  Address listenAddress;

  @Mixin ServerSecurityOptions securityOptions;

  @Mixin HttpOptions httpOptions;

  @Mixin SettingsOptions settingsOptions;

  @Override
  public Integer call() throws IOException {
    ManagerSettings settings = new ManagerSettings();
    SettingsBinder.bindValues(settingsOptions.readValues(), settings);
    ManagerConfig config = new ManagerConfig(dataDirectory, listenAddress, settings);
    LogQueue.installQueues();
    Optional<HttpConfig> http = httpOptions.toConfig(listenAddress, securityOptions.toConfig());
    ManagerProcess process = ManagerProcess.start(config, securityOptions.toConfig());
    return ForegroundServer.runUntilTerminated(
        process,
        () -> http.map(httpConfig -> HttpService.serveManager(httpConfig, process, config)));
  }
}
