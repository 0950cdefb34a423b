package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureClient;
import io.tenure.embedded.TenureExtension;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class JobWorkerTest {
  @RegisterExtension static final TenureExtension TENURE = new TenureExtension();

  private final TenureClient client = TENURE.getClient();
  private final Machine machine = new Machine();

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @Test
  void competingWorkersRunEachStepOnce() throws Exception {
    List<String> jobs = IntStream.range(0, 50).mapToObj(i -> "job-" + i).toList();
    jobs.forEach(job -> client.put("{jobs}/queue/" + job, "cut,drill,paint"));
    for (Future<?> worker :
        Stream.generate(() -> startWorker(LockOptions.defaults(), message -> {}))
            .limit(4)
            .toList()) {
      worker.get();
    }
    jobs.forEach(this::assertJobRanOnce);
  }

  @Test
  void machineKeepsProgressWhenAPausedWorkerClaimsALaterSubmission() {
    machine.claimJob("job", /* version= */ 1, /* token= */ 2);
    machine.executeStep("job", "cut", 2);
    // The worker with token 3 was paused before its get, and the one with token 4 after it.
    assertThat(machine.claimJob("job", /* version= */ 5, /* token= */ 3)).isZero();
    machine.executeStep("job", "drill", 3);
    assertThat(machine.claimJob("job", /* version= */ 1, /* token= */ 4)).isOne();
    machine.executeStep("job", "paint", 4);
    assertThat(machine.claimJob("job", /* version= */ 5, /* token= */ 6)).isOne();
  }

  @Test
  void machineRejectsWorkerThatWasPausedPastItsLease() throws Exception {
    client.put("{jobs}/queue/paused", "cut,drill,paint");
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    List<String> messages = new CopyOnWriteArrayList<>();
    Future<?> pausedWorker =
        startWorker(
            LockOptions.ttl(Duration.ofSeconds(1)).withoutRenewal(),
            message -> {
              messages.add(message);
              if (message.contains("drill")) {
                paused.complete(true);
                resumed.join();
              }
            });
    paused.get();
    startWorker(LockOptions.defaults(), message -> {}).get();
    resumed.complete(true);
    pausedWorker.get();

    assertThat(messages).last().asString().contains("is below token");
    assertJobRanOnce("paused");
  }

  @Test
  void runsEveryStepOfAJobThatIsSubmittedAgainWhileItRuns() throws Exception {
    client.put("{jobs}/queue/again", "cut,drill");
    startWorker(
            LockOptions.defaults(),
            message -> {
              if (message.contains("cut")) {
                client.put("{jobs}/queue/again", "paint");
              }
            })
        .get();

    assertThat(machine.getExecutedSteps("again")).containsExactly("cut", "drill", "paint");
    assertThat(client.get("{jobs}/done/again").orElseThrow().valueAsString()).isEqualTo("paint");
  }

  @Test
  void claimsAJobAgainAfterAnUnknownOutcome() throws Exception {
    client.put("{jobs}/queue/unknown", "cut,drill,paint");
    AtomicBoolean failed = new AtomicBoolean();
    startWorker(
            LockOptions.defaults(),
            message -> {
              if (!failed.getAndSet(true)) {
                throw new OutcomeUnknownException("injected");
              }
            })
        .get();

    assertJobRanOnce("unknown");
  }

  private Future<Boolean> startWorker(LockOptions lockOptions, Consumer<String> progressListener) {
    return executor.submit(
        () -> {
          new JobWorker(client, machine, lockOptions, progressListener).drainQueue();
          return true;
        });
  }

  private void assertJobRanOnce(String job) {
    assertThat(machine.getExecutedSteps(job)).containsExactly("cut", "drill", "paint");
    assertThat(client.get("{jobs}/done/" + job)).isPresent();
    assertThat(client.getLockInfo("{jobs}/queue/" + job)).isEmpty();
  }
}
