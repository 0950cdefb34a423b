package io.tenure.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ManagerSettings;
import io.tenure.server.raft.SimulatedGroup.Manager;
import io.tenure.simulation.SimulatedDisk;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random fault schedules under load. System properties {@code tenure.raft.firstSeed} and {@code
 * tenure.raft.seedCount} select the seeds.
 */
final class RaftFaultSimulationTest {
  @Test
  void keepsCommittedCommandsAndRecoversAfterFaults() {
    long firstSeed = Long.getLong("tenure.raft.firstSeed", 0);
    Map<Long, Throwable> failuresBySeed = Collections.synchronizedMap(new TreeMap<>());
    LongStream.range(firstSeed, firstSeed + Long.getLong("tenure.raft.seedCount", 100))
        .parallel()
        .forEach(
            seed -> {
              try {
                new FaultSchedule(seed).runSchedule();
              } catch (RuntimeException | AssertionError e) {
                failuresBySeed.put(seed, e);
              }
            });
    if (!failuresBySeed.isEmpty()) {
      throw new AssertionError(
          "%d seeds failed: %s".formatted(failuresBySeed.size(), failuresBySeed),
          failuresBySeed.values().iterator().next());
    }
  }

  @Test
  void replaysASeedExactly() {
    List<Long> traceHashes =
        LongStream.of(1, 2, 3, 1, 2, 3)
            .mapToObj(
                seed -> {
                  FaultSchedule schedule = new FaultSchedule(seed);
                  schedule.runSchedule();
                  return schedule.simulation.getTraceHash();
                })
            .toList();
    assertThat(traceHashes.subList(0, 3))
        .doesNotHaveDuplicates()
        .isEqualTo(traceHashes.subList(3, 6));
  }

  private static final class FaultSchedule {
    private static final int FAULT_COUNT = 60;
    private static final int MAX_REPLACEMENT_COUNT = 4;

    final Simulation simulation;
    private final SimulatedGroup group;
    private final RandomGenerator random;
    private final Map<Manager, List<SimulatedDisk.Image>> imagesByManager = new LinkedHashMap<>();
    private boolean loadRunning = true;

    /**
     * R17 tolerates one bad disk at a time, and two of five if all managers report. The next disk
     * faults wait until the group has repaired these.
     */
    private final Set<Manager> faultyManagers = new LinkedHashSet<>();

    private final int maxFaultyCount;
    private int replacementCount;
    private CompletableFuture<?> replacement = CompletableFuture.completedFuture(true);
    private Manager oldManager;
    private Manager newManager;

    FaultSchedule(long seed) {
      maxFaultyCount = seed % 4 == 3 ? 2 : 1;
      ManagerSettings settings = new ManagerSettings();
      group =
          SimulatedGroup.createBootstrapped(
              seed, seed % 2 == 0 ? 3 : 5, seed % 3 == 0 ? 512 : 20, settings);
      simulation = group.simulation;
      random = simulation.getRandom();
    }

    void runSchedule() {
      group.network.setDelay(Duration.ofNanos(50_000), Duration.ofMillis(1L << random.nextInt(5)));
      group.network.setLossProbability(random.nextInt(4) == 0 ? 0.01 : 0);
      group.network.setResetProbability(random.nextInt(4) == 0 ? 0.005 : 0);
      proposeCommands();
      for (int i = 0; i < FAULT_COUNT; i++) {
        group.managers.forEach(
            manager ->
                imagesByManager
                    .computeIfAbsent(manager, _ -> new ArrayList<>())
                    .add(manager.machine.getDisk().copyImage()));
        if (group.isFullyReplicated()) {
          faultyManagers.clear();
        }
        injectFault();
        simulation.runFor(drawDuration());
        declareFaultyStoresLost();
      }
      stopFaults();
      declareFaultyStoresLost();
      if (oldManager != null) {
        group.awaitResult(group.startReplacement(oldManager.getAddress(), newManager.getAddress()));
      }
      group.awaitConvergence();
      assertThat(group.history).startsWith(SimulatedGroup.FIRST_COMMAND).doesNotHaveDuplicates();
    }

    /** Declares only stores that are gone, so that a wait for any other fails the run. */
    private void declareFaultyStoresLost() {
      faultyManagers.stream()
          .filter(manager -> !manager.getDirectory().listFiles().contains(RaftLogFile.NAME))
          .forEach(group::declareLost);
    }

    private void proposeCommands() {
      if (loadRunning) {
        group.managers.stream()
            .filter(Manager::isLeader)
            .forEach(
                leader -> {
                  var _ = leader.proposeCommand();
                });
        simulation.schedule(Duration.ofMillis(random.nextInt(40)), this::proposeCommands);
      }
    }

    private void injectFault() {
      Manager target = drawManager();
      switch (random.nextInt(17)) {
        case 0, 1 -> crashManager(target);
        case 2 ->
            group.managers.stream()
                .filter(manager -> random.nextInt(4) > 0)
                .forEach(this::crashManager);
        case 3 ->
            target
                .machine
                .getDisk()
                .injectFaultAfterCalls(random.nextInt(30), () -> crashManager(target));
        case 4 -> {
          target.process.pause();
          simulation.schedule(drawDuration(), target.process::resume);
        }
        case 5 -> {
          group.network.isolate(target.machine);
          simulation.schedule(drawDuration().multipliedBy(3), group.network::heal);
        }
        case 6 -> {
          for (int i = 0; i < group.managers.size(); i++) {
            group.network.blockLink(drawManager().machine, drawManager().machine);
          }
          simulation.schedule(drawDuration().multipliedBy(3), group.network::heal);
        }
        case 7 -> {
          target.machine.getDisk().setSyncStuck(true);
          simulation.schedule(drawDuration(), () -> target.machine.getDisk().setSyncStuck(false));
        }
        case 8, 9, 10 -> injectDiskFault(target);
        case 11 -> startReplacement(target);
        case 12, 13 -> injectOutage();
        default -> simulation.runFor(Duration.ofSeconds(1));
      }
    }

    private void injectDiskFault(Manager target) {
      if (faultyManagers.isEmpty()) {
        crashManager(target);
        if (random.nextBoolean()) {
          crashManager(drawManager());
        }
        damageDisk(target);
      }
    }

    /**
     * Commits on a bare majority, perhaps with a replacement. Then that majority loses as many
     * disks as R17 tolerates, and all managers start in random order.
     */
    private void injectOutage() {
      if (!faultyManagers.isEmpty() || !group.isFullyReplicated()) {
        return;
      }
      List<Manager> managers = new ArrayList<>(group.managers);
      Collections.shuffle(managers, random);
      int minorityCount = managers.size() / 2;
      managers.subList(0, minorityCount).forEach(manager -> manager.process.kill());
      if (random.nextBoolean()) {
        startReplacement(managers.getLast());
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
      group.managers.forEach(this::crashManager);
      managers.subList(minorityCount, minorityCount + maxFaultyCount).forEach(this::damageDisk);
    }

    private void damageDisk(Manager target) {
      faultyManagers.add(target);
      List<SimulatedDisk.Image> images = imagesByManager.get(target);
      switch (random.nextInt(5)) {
        case 0 -> target.machine.getDisk().wipe();
        case 1 -> target.getDirectory().flipRandomBit();
        case 2 -> target.machine.getDisk().restoreImage(images.get(random.nextInt(images.size())));
        default ->
            target.machine.getDisk().restoreImage(images.get(Math.max(0, images.size() - 2)));
      }
    }

    private void startReplacement(Manager target) {
      // An empty manager at a replaced address would stay a bad disk for the rest of the run.
      if (replacement.state() == Future.State.SUCCESS
          && replacementCount < MAX_REPLACEMENT_COUNT
          && !faultyManagers.contains(target)) {
        replacementCount++;
        oldManager = target;
        newManager = group.startEmptyManager();
        replacement = group.startReplacement(oldManager.getAddress(), newManager.getAddress());
        group.managers.set(group.managers.indexOf(oldManager), newManager);
      }
    }

    private void crashManager(Manager manager) {
      if (random.nextBoolean()) {
        manager.process.kill();
      } else {
        manager.machine.losePower();
      }
      simulation.schedule(
          drawDuration(),
          () -> {
            if (!manager.process.isAlive()) {
              manager.start();
            }
          });
    }

    private void stopFaults() {
      simulation.getMachines().forEach(machine -> machine.getDisk().cancelInjectedFault());
      group.network.heal();
      group.network.setLossProbability(0);
      group.network.setResetProbability(0);
      loadRunning = false;
      simulation.runFor(Duration.ofSeconds(3));
    }

    /** Returns a random manager, with a bias towards leaders. */
    private Manager drawManager() {
      Manager manager = group.managers.get(random.nextInt(group.managers.size()));
      return random.nextInt(4) == 0
          ? group.managers.stream().filter(Manager::isLeader).findFirst().orElse(manager)
          : manager;
    }

    /** Returns up to 2,048 ms, on a roughly logarithmic scale. */
    private Duration drawDuration() {
      return Duration.ofMillis(random.nextInt(16 << random.nextInt(8)));
    }
  }
}
