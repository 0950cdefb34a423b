package io.tenure.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.manager.ManagerSettings;
import io.tenure.runtime.Address;
import io.tenure.server.raft.FaultyDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ManagerProcessTest {
  @TempDir Path dataDirectory;

  @Test
  void waitsForSpaceAfterAWriteToAFullDisk() throws Exception {
    FaultyDirectory faults = new FaultyDirectory();
    Address address = NodeProcessTest.findFreeAddress();
    ManagerConfig config = new ManagerConfig(dataDirectory, address, new ManagerSettings());
    try (ManagerProcess manager =
        ManagerProcess.start(config, SecurityConfig.LOOPBACK_ONLY, faults::decorate)) {
      NodeProcessTest.bootstrapGroup(address);
      awaitStart(manager);
      faults.full = true;
      CompletableFuture<Boolean> applied = commitEntry(manager);
      while (faults.failureCount.get() < 3 && !manager.isTerminated()) {
        Thread.sleep(10);
      }
      assertThat(manager.isTerminated()).isFalse();
      assertThat(manager.findParts()).isNull();
      assertThat(applied.getNow(false)).isFalse();

      faults.full = false;
      while (manager.findParts() == null || !commitEntry(manager).get()) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void endsWhileEmptyIfItsPathLeadsToAnotherDirectory() throws Exception {
    ManagerConfig config =
        new ManagerConfig(dataDirectory, NodeProcessTest.findFreeAddress(), new ManagerSettings());
    try (ManagerProcess manager = ManagerProcess.start(config)) {
      awaitStart(manager);
      Path volume = Files.createDirectory(dataDirectory.resolve("volume"));
      Files.move(
          volume,
          dataDirectory.resolve(ManagerConfig.RAFT_DIRECTORY),
          StandardCopyOption.ATOMIC_MOVE);

      assertThatThrownBy(() -> manager.getTermination().get())
          .hasMessageContaining("a volume was mounted over it");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheAttemptToOpenItsStoreWhenItHasEnded(boolean diskFull) throws Exception {
    ManagerConfig config =
        new ManagerConfig(dataDirectory, NodeProcessTest.findFreeAddress(), new ManagerSettings());
    FaultyDirectory faults = new FaultyDirectory();
    faults.full = diskFull;
    CompletableFuture<Boolean> opening = new CompletableFuture<>();
    try (ManagerProcess manager =
        ManagerProcess.start(
            config,
            SecurityConfig.LOOPBACK_ONLY,
            directory -> {
              opening.join();
              return faults.decorate(directory);
            })) {
      boolean attemptedEarly = manager.hasAttemptedStoreOpening();
      opening.complete(true);
      while (!manager.hasAttemptedStoreOpening()) {
        Thread.sleep(10);
      }

      assertThat(attemptedEarly).isFalse();
      assertThat(manager.isTerminated()).isFalse();
    }
  }

  private static void awaitStart(ManagerProcess manager) throws InterruptedException {
    while (manager.findParts() == null) {
      Thread.sleep(10);
    }
  }

  private static CompletableFuture<Boolean> commitEntry(ManagerProcess manager) {
    ManagerProcess.Parts parts = manager.findParts();
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    parts
        .loop()
        .execute(
            () ->
                parts
                    .raft()
                    .replicate(
                        new byte[0], () -> applied.complete(true), () -> applied.complete(false)));
    return applied;
  }
}
