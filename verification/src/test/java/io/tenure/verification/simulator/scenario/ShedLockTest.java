package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import io.tenure.core.NodeSettings;
import io.tenure.protocol.FrameTypes;
import io.tenure.shedlock.SimulatedScheduler;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.support.LockException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The ShedLock provider's blocking calls under stalls, unknown outcomes and interrupts. */
@Tag("slow")
class ShedLockTest {
  private static final int SEED_COUNT = Integer.getInteger("tenure.shedlock.seeds", 10);
  private static final Duration CALL_TIMEOUT = ofSeconds(2);

  private Duration readLease = new NodeSettings().readLease;
  private boolean recordAges = true;
  private SimulatedCluster cluster;
  private TenureClient observer;

  /** For each scheduler, the true time until which it was told that it holds the lock. */
  private final Map<SimulatedScheduler, Long> holdEndNanos = new HashMap<>();

  private int grantCount;
  private int failureCount;

  @Test
  void tellsNoTwoCallersThatTheyHoldTheLock() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed);
    }
    assertThat(grantCount).as("grants").isGreaterThan(10 * SEED_COUNT);
    assertThat(failureCount).as("failed calls").isGreaterThan(SEED_COUNT);
  }

  @Test
  void refusesALockThatAForcedRecoveryMayHaveLostForItsWholePeriod() {
    Duration period = Duration.ofMinutes(62);
    runScheduler(scheduler -> assertThat(acquireLock(scheduler, period)).isPresent());
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(ofSeconds(5));
    cluster.awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ false));
    cluster.runFor(ofSeconds(5));
    assertThat(readKey()).isEmpty();

    SimulatedScheduler scheduler = new SimulatedScheduler(connectClient());
    CompletableFuture<Void> run =
        scheduler.startThread(
            () -> {
              for (Duration pause : List.of(Duration.ofMinutes(61), Duration.ofMinutes(2))) {
                assertThatThrownBy(() -> acquireLock(scheduler, period))
                    .rootCause()
                    .hasMessageContaining("may have lost");
                scheduler.sleepFor(pause);
              }
              assertThat(acquireLock(scheduler, period)).isPresent();
            });
    cluster.runUntil(run::isDone, Duration.ofHours(2));
    run.join();
  }

  @Test
  void returnsAWholePeriodAfterAStall() {
    runScheduler(
        scheduler -> {
          List<SimulatedNode> secondaries = cluster.getSecondaries(0);
          secondaries.forEach(SimulatedHost::pause);
          schedule(ofMillis(1_500), () -> secondaries.forEach(SimulatedHost::resume));
          assertThat(acquireLock(scheduler, ofSeconds(3))).isPresent();
        });
    cluster.runFor(ofMillis(2_990));
    assertThat(readKey()).isPresent();
    cluster.runFor(ofMillis(500));
    assertThat(readKey()).isEmpty();
  }

  @Test
  void returnsAWholePeriodAfterALateReplyToTheSecondWrite() {
    runScheduler(
        scheduler -> {
          AtomicInteger responseCount = new AtomicInteger();
          FrameRules.Rule rule =
              cluster
                  .getFrameRules()
                  .holdFrames(
                      frame ->
                          frame.type() == FrameTypes.RESPONSE
                              && responseCount.incrementAndGet() == 2);
          schedule(ofMillis(800), rule::remove);
          assertThat(acquireLock(scheduler, ofSeconds(3))).isPresent();
        });
    cluster.runFor(ofMillis(2_990));
    assertThat(readKey()).isPresent();
  }

  @Test
  void returnsAWholePeriodAfterAFreezeOfThePrimary() {
    assertWholePeriodAfterFreeze(/* extension= */ false);
  }

  @Test
  void extendsByAWholePeriodAfterAFreezeOfThePrimary() {
    assertWholePeriodAfterFreeze(/* extension= */ true);
  }

  private void assertWholePeriodAfterFreeze(boolean extension) {
    runScheduler(
        scheduler -> {
          SimpleLock earlier = acquireLock(scheduler, ofSeconds(3)).orElseThrow();
          if (!extension) {
            earlier.unlock();
          }
          // The primary evaluates the next write before a peer tells it that 400 ms have passed.
          SimulatedNode primary = cluster.getPrimary(0);
          schedule(ofMillis(10), primary::freeze);
          schedule(ofMillis(410), primary::unfreeze);
          scheduler.sleepFor(ofMillis(410));
          assertThat(
                  extension
                      ? earlier.extend(ofSeconds(3), ZERO)
                      : acquireLock(scheduler, ofSeconds(3)))
              .isPresent();
        });
    cluster.runFor(ofMillis(2_990));
    assertThat(readKey()).isPresent();
  }

  @Test
  void keepsTheLockWhenAFreezeOfThePrimaryExceedsTheExtension() {
    runScheduler(
        scheduler -> {
          SimpleLock lock = acquireLock(scheduler, ofMillis(600)).orElseThrow();
          SimulatedNode primary = cluster.getPrimary(0);
          schedule(ofMillis(10), primary::freeze);
          schedule(ofMillis(410), primary::unfreeze);
          scheduler.sleepFor(ofMillis(410));
          assertThat(lock.extend(ofMillis(250), ZERO)).isPresent();
        });
    cluster.runFor(ofMillis(240));
    assertThat(readKey()).isPresent();
  }

  @Test
  void keepsTheLockThroughFreezesWithinTheReadLease() {
    assertLockIsKeptThroughShortFreezes();
  }

  @Test
  void keepsTheLockThroughFreezesOnTheSharedClock() {
    recordAges = false;
    assertLockIsKeptThroughShortFreezes();
  }

  private void assertLockIsKeptThroughShortFreezes() {
    readLease = ofMillis(100);
    runScheduler(
        scheduler -> {
          // The count varies the read lease's age at the freeze.
          for (int lockCount = 30; lockCount < 40; lockCount++) {
            renewReadLease(scheduler, lockCount);
            freezePrimary(scheduler, ofMillis(35));
            assertThat(acquireLock(scheduler, ofMillis(100))).isPresent();
            scheduler.sleepFor(ofMillis(95));
            assertThat(acquireLock(scheduler, ofHours(1))).as("a second holder").isEmpty();
            scheduler.sleepFor(ofMillis(100));

            renewReadLease(scheduler, lockCount);
            SimpleLock lock = acquireLock(scheduler, ofMillis(40)).orElseThrow();
            freezePrimary(scheduler, ofMillis(35));
            assertThat(lock.extend(ofMillis(5), ZERO)).as("a timely extension").isPresent();
            scheduler.sleepFor(ofMillis(100));
          }
        });
  }

  private static void renewReadLease(SimulatedScheduler scheduler, int lockCount) {
    for (int index = 0; index < lockCount; index++) {
      acquireLock(scheduler, ofHours(1)).orElseThrow().unlock();
      scheduler.sleepFor(ofMillis(5));
    }
  }

  private void freezePrimary(SimulatedScheduler scheduler, Duration duration) {
    SimulatedNode primary = cluster.getPrimary(0);
    schedule(ZERO, primary::freeze);
    schedule(duration, primary::unfreeze);
    scheduler.sleepFor(duration);
  }

  /** The limit of ShedLock's test kit, which needs a fast machine. */
  @Test
  void endsALockOfFiftyMillisecondsWithinTwiceItsPeriod() {
    runScheduler(
        scheduler -> {
          assertThat(acquireLock(scheduler, ofMillis(50))).isPresent();
          scheduler.sleepFor(ofMillis(100));
          assertThat(acquireLock(scheduler, ofMillis(50))).isPresent();
        });
  }

  @Test
  void freesTheLockOfAnInterruptedCall() {
    runScheduler(
        scheduler -> {
          scheduler.interruptThread();
          assertThatThrownBy(() -> acquireLock(scheduler, ofHours(1)))
              .isInstanceOf(LockException.class);
          assertThat(Thread.interrupted()).isTrue();
        });
    cluster.runFor(ofMillis(100));
    assertThat(readKey()).isEmpty();
  }

  @Test
  void freesTheLockOfACallWithAnUnknownOutcome() {
    runScheduler(
        scheduler -> {
          cluster.getFrameRules().blockForwarding();
          dropResponses(ofSeconds(8));
          assertThatThrownBy(() -> acquireLock(scheduler, ofHours(1)))
              .isInstanceOf(LockException.class);
        });
    cluster.runFor(ofSeconds(15));
    assertThat(cluster.getCommittedLog(0).getLastIndex()).isGreaterThan(2);
    assertThat(readKey()).isEmpty();
  }

  @Test
  void unlocksAfterAnExtensionWithAnUnknownOutcome() {
    runScheduler(
        scheduler -> {
          SimpleLock lock = acquireLock(scheduler, ofHours(1)).orElseThrow();
          cluster.getFrameRules().blockForwarding();
          dropResponses(ofSeconds(3));
          assertThatThrownBy(() -> lock.extend(ofHours(1), ZERO)).isInstanceOf(LockException.class);
          scheduler.sleepFor(ofSeconds(5));
          lock.unlock();
        });
    assertThat(readKey()).isEmpty();
  }

  @Test
  void keepsTheEarlierPeriodAfterAFailedShorterExtension() {
    runScheduler(
        scheduler -> {
          SimpleLock lock = acquireLock(scheduler, ofHours(1)).orElseThrow();
          scheduler.interruptThread();
          assertThatThrownBy(() -> lock.extend(ofSeconds(1), ZERO))
              .isInstanceOf(LockException.class);
        });
    cluster.runFor(ofSeconds(5));
    assertThat(readKey()).isPresent();
  }

  @Test
  void keepsTheLockOfAnExtensionThatIsLateOnlyOnAFastClock() {
    startCluster(1);
    SimulatedClient host = connectClient();
    host.setClockSlew(SimulatedClient.MAX_CLOCK_SLEW);
    SimulatedScheduler scheduler = new SimulatedScheduler(host);
    cluster.awaitResult(
        scheduler.startThread(
            () -> {
              SimpleLock lock = acquireLock(scheduler, ofSeconds(10)).orElseThrow();
              scheduler.sleepFor(ofMillis(10_100)); // 9.2 s of true time.
              assertThat(lock.extend(ofSeconds(10), ZERO)).isPresent();
            }));
    assertThat(readKey()).isPresent();
  }

  @Test
  void shortensThePeriodWithASuccessfulExtension() {
    runScheduler(
        scheduler ->
            assertThat(acquireLock(scheduler, ofHours(1)).orElseThrow().extend(ofSeconds(1), ZERO))
                .isPresent());
    cluster.runFor(ofSeconds(2));
    assertThat(readKey()).isEmpty();
  }

  private void runSeed(long seed) {
    startCluster(seed);
    holdEndNanos.clear();
    RandomChoices choices = new RandomChoices(cluster.getSimulation().getRandom());
    long endNanos = cluster.getNanos() + ofSeconds(40).toNanos();
    List<SimulatedClient> hosts = List.of(connectClient(), connectClient(), connectClient());
    List<SimulatedScheduler> schedulers = hosts.stream().map(SimulatedScheduler::new).toList();
    hosts.forEach(host -> host.setClockSlew(choices.drawInt(-10, 10) / 100.0));
    List<CompletableFuture<Void>> threads = new ArrayList<>();
    for (SimulatedScheduler scheduler : schedulers) {
      threads.add(
          scheduler.startThread(
              () -> {
                while (cluster.getNanos() < endNanos) {
                  runTask(scheduler, choices, seed);
                }
              }));
    }
    while (cluster.getNanos() < endNanos) {
      injectFault(choices, hosts);
      for (int count = choices.drawInt(1, 8); count > 0; count--) {
        cluster.runFor(choices.drawMillis(1, 1_000));
        choices.drawElement(schedulers).interruptThread();
      }
    }
    for (CompletableFuture<Void> thread : threads) {
      cluster.awaitResult(thread);
    }
    cluster.runFor(ofSeconds(15));
    assertThat(readKey()).as("seed %d: the lock after every unlock", seed).isEmpty();
  }

  private void runTask(SimulatedScheduler scheduler, RandomChoices choices, long seed) {
    Thread.interrupted();
    scheduler.sleepFor(choices.drawMillis(1, 100));
    SimpleLock lock = null;
    do {
      // A lock of an hour remains at the end unless it was released.
      Duration period = choices.drawBoolean(0.2) ? ofHours(1) : choices.drawMillis(50, 1_500);
      try {
        Optional<SimpleLock> next =
            lock == null
                ? acquireLock(scheduler, period)
                : lock.extend(period, choices.drawMillis(0, 50));
        if (next.isEmpty()) {
          holdEndNanos.remove(scheduler);
          return;
        }
        lock = next.get();
        recordGrant(scheduler, period, seed);
      } catch (LockException _) {
        failureCount++;
      }
      scheduler.sleepFor(choices.drawMillis(1, 1_000));
    } while (lock != null && choices.drawBoolean(0.4));
    holdEndNanos.remove(scheduler);
    try {
      Optional.ofNullable(lock).ifPresent(SimpleLock::unlock);
    } catch (LockException _) {
      failureCount++;
    }
  }

  private void recordGrant(SimulatedScheduler scheduler, Duration period, long seed) {
    grantCount++;
    holdEndNanos.remove(scheduler);
    assertThat(holdEndNanos.values())
        .as("seed %d: the ends of other holds at a grant at %d ns", seed, cluster.getNanos())
        .allMatch(nanos -> nanos <= cluster.getNanos());
    holdEndNanos.put(scheduler, cluster.getNanos() + period.toNanos());
  }

  private void injectFault(RandomChoices choices, List<SimulatedClient> hosts) {
    Duration duration = choices.drawMillis(100, 4_000);
    SimulatedNode node = choices.drawElement(cluster.getNodes());
    switch (choices.drawInt(0, 7)) {
      case 0 -> {
        List<SimulatedNode> others =
            cluster.getNodes().stream().filter(other -> other != node && other.isAlive()).toList();
        others.forEach(SimulatedHost::pause);
        schedule(
            duration,
            () -> others.stream().filter(SimulatedHost::isAlive).forEach(SimulatedHost::resume));
      }
      case 1 -> {
        if (node.isAlive()) {
          node.kill();
          schedule(duration, node::start);
        }
      }
      case 2 -> {
        cluster.isolateHost(choices.drawBoolean(0.5) ? node : choices.drawElement(hosts));
        schedule(duration, cluster::healNetwork);
      }
      case 3 -> dropResponses(duration);
      default -> {
        // One caller learns of its write late, while the others compete.
        SimulatedClient host = choices.drawElement(hosts);
        FrameRules.Rule rule =
            cluster
                .getFrameRules()
                .holdFrames(
                    frame ->
                        frame.type() == FrameTypes.RESPONSE
                            && frame.target().equals(host.getMachine()));
        schedule(choices.drawMillis(300, 1_500), rule::remove);
      }
    }
  }

  private void runScheduler(Consumer<SimulatedScheduler> body) {
    startCluster(1);
    SimulatedScheduler scheduler = new SimulatedScheduler(connectClient());
    cluster.awaitResult(scheduler.startThread(() -> body.accept(scheduler)));
  }

  private void startCluster(long seed) {
    cluster =
        SimulatedCluster.startCluster(
            seed,
            spec -> {
              spec.nodeSettings.readLease = readLease;
              spec.nodeSettings.recordAges = recordAges;
            });
    observer = cluster.connectClient().getApi();
  }

  private SimulatedClient connectClient() {
    SimulatedClient host =
        cluster.startClient(cluster.createClientOptions().callTimeout(CALL_TIMEOUT));
    cluster.awaitResult(host.getConnection());
    return host;
  }

  private void dropResponses(Duration duration) {
    FrameRules.Rule rule =
        cluster.getFrameRules().dropFrames(frame -> frame.type() == FrameTypes.RESPONSE);
    schedule(duration, rule::remove);
  }

  private void schedule(Duration delay, Runnable action) {
    cluster.getSimulation().schedule(delay, action);
  }

  private static Optional<SimpleLock> acquireLock(SimulatedScheduler scheduler, Duration period) {
    return scheduler.getProvider().lock(new LockConfiguration(Instant.EPOCH, "task", period, ZERO));
  }

  private Optional<KeyValue> readKey() {
    return cluster.awaitResult(observer.getAsync("shedlock/task"));
  }
}
