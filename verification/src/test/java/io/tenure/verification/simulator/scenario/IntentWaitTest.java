package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.client.UnavailableException;
import io.tenure.client.WatchOptions;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T6 to T9: what waits for an intent, and in which order. */
class IntentWaitTest extends CrossPartitionScenario {
  private final List<CompletableFuture<TransactionResult>> writes = new ArrayList<>();

  @Test
  void delaysGet() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());
    assertThat(decodeValue(raceWithRule(other.getAsync(key), outcome))).isEqualTo("new");
  }

  @Test
  void delaysGetUntilResolutionHasCommitted() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());
    FrameRules.Rule acknowledgements = holdAnswersOfSecondaries(participant);
    outcome.remove();
    cluster.runFor(STEP);

    assertThat(decodeValue(raceWithRule(other.getAsync(key), acknowledgements))).isEqualTo("new");
  }

  @Test
  void delaysScan() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());
    assertThat(raceWithRule(other.scan(prefix).nextPageAsync(), outcome))
        .map(KeyValue::valueAsString)
        .containsExactly("new");
  }

  @Test
  void delaysStartOfReaderFromLatest() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());

    FeedReader reader =
        raceWithRule(
            other.openFeedAsync(FeedOptions.fromLatest().partitions(List.of(participant))),
            outcome);

    assertThat(
            awaitSuccess(reader.pollAsync(ofSeconds(1))).map(FeedBatch::changes).orElse(List.of()))
        .isEmpty();
  }

  @Test
  void delaysFirstStateOfWatch() {
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());

    FeedReader watch = raceWithRule(other.watchAsync(WatchOptions.key(key)), outcome);

    assertThat(awaitSuccess(watch.pollAsync(ofSeconds(1))).orElseThrow().changes())
        .map(Change::valueAsString)
        .containsExactly("new");
  }

  @Test
  void delaysIncrement() {
    String counter = prefix + "counter";
    FrameRules.Rule outcome = commitWithoutResolution(createWrite().increment(counter, 5));
    assertThat(raceWithRule(other.incrementAsync(counter, 1), outcome).value()).isEqualTo(6);
  }

  @Test
  void delaysClaimUntilJobExists() {
    FrameRules.Rule outcome =
        commitWithoutResolution(createWrite().put(prefix + "queue/job", "work"));
    assertThat(
            raceWithRule(other.claimNextAsync(prefix + "queue/", LockOptions.defaults()), outcome))
        .isPresent();
  }

  @Test
  void givesWaitingClaimNoJobThatIntentDeletes() {
    String job = prefix + "queue/job";
    awaitSuccess(client.putAsync(job, "work"));
    Lock holder = awaitSuccess(client.acquireLockAsync(job));
    var claim =
        other.claimNextAsync(prefix + "queue/", LockOptions.defaults().waitUpTo(ofMillis(500)));
    cluster.runFor(STEP);
    FrameRules.Rule outcome = commitWithoutResolution(createWrite().delete(job));
    awaitSuccess(holder.releaseAsync());

    assertThat(raceWithRule(claim, outcome)).isEmpty();
  }

  @Test
  void countsTtlAndDelayFromRecordThatAppliesThem() {
    String job = prefix + "queue/job";
    FrameRules.Rule outcome =
        commitWithoutResolution(
            client
                .transaction()
                .delete(homeKey)
                .put(key, new byte[1], PutOptions.defaults().ttl(ofSeconds(1)))
                .put(job, new byte[1], PutOptions.defaults().delay(ofSeconds(1))));
    cluster.runFor(ofMillis(700));
    outcome.remove();
    cluster.runFor(ofMillis(700));

    assertThat(awaitSuccess(other.getAsync(key))).isPresent();
    assertThat(awaitSuccess(other.claimNextAsync(prefix + "queue/", LockOptions.defaults())))
        .isEmpty();
    cluster.runFor(ofMillis(700));
    assertThat(awaitSuccess(other.getAsync(key))).isEmpty();
    assertThat(awaitSuccess(other.claimNextAsync(prefix + "queue/", LockOptions.defaults())))
        .isPresent();
  }

  @Test
  void delaysPutOfTestedKeyButNoRead() {
    FrameRules.Rule vote =
        prepareWrite(client.transaction().ifValue(key, "old").put(homeKey, "new"));
    var put = other.putAsync(key, "later");

    assertThat(readValue(key)).isEqualTo("old");
    cluster.runFor(STEP);
    assertThat(put).isNotDone();
    raceWithRule(put, vote);
    awaitSuccess(writes.getFirst());
  }

  @Test
  void delaysExpiryOfTestedKeyUntilResolution() {
    awaitSuccess(client.putAsync(key, "brief", PutOptions.defaults().ttl(ofMillis(100))));
    FrameRules.Rule vote =
        prepareWrite(client.transaction().ifValue(key, "brief").put(homeKey, "new"));
    FeedReader watch =
        awaitSuccess(
            other.openFeedAsync(FeedOptions.fromEarliest().prefix(key).kinds(Change.Kind.DELETE)));
    cluster.runFor(ofMillis(600));

    raceWithRule(writes.getFirst(), vote);

    cluster.runFor(ofSeconds(1));
    assertThat(
            awaitSuccess(watch.pollAsync(ofSeconds(1))).map(FeedBatch::changes).orElse(List.of()))
        .map(Change::isExpiry)
        .containsExactly(true);
  }

  @Test
  void expiresNoKeyThatAcknowledgedPutHasReplaced() {
    awaitSuccess(client.putAsync(key, "brief", PutOptions.defaults().ttl(ofMillis(500))));
    FeedReader reader = awaitSuccess(other.openFeedAsync(FeedOptions.fromLatest().prefix(key)));
    FrameRules.Rule outcome = commitWithoutResolution(createWrite());
    cluster.runFor(ofMillis(900));
    outcome.remove();
    cluster.runFor(ofSeconds(1));

    assertThat(awaitSuccess(reader.pollAsync(ofSeconds(1))).orElseThrow().changes())
        .map(Change::kind)
        .containsExactly(Change.Kind.PUT);
  }

  @Test
  void refusesCallsWhileHomeIsUnavailableButNoneOfOtherKeys() {
    commitWithoutResolution(createWrite());
    SimulatedClient shortTimeoutHost =
        cluster.startClient(cluster.createClientOptions().callTimeout(ofSeconds(4)));
    TenureClient shortTimeoutClient = cluster.awaitResult(shortTimeoutHost.getConnection());

    List<Result> refusals = new ArrayList<>();
    rules.countFrames(
        FrameRules.selectFrames(participantPrimary, shortTimeoutHost, FrameTypes.RESPONSE)
            .and(frame -> refusals.add(Response.decode(frame.body()).result())));

    assertThat(awaitFailure(shortTimeoutClient.getAsync(key)))
        .isInstanceOf(UnavailableException.class);
    assertThat(refusals)
        .isNotEmpty()
        .allSatisfy(
            refusal ->
                assertThat(refusal.toString()).contains("home partitions are [" + home + "]"));
    awaitSuccess(shortTimeoutClient.putAsync(prefix + "unrelated", "a"));
    assertThat(cluster.getCount(Counters.Event.INTENT_WAIT_TIMEOUTS)).isPositive();
    assertThat(cluster.getCount(Counters.Event.TRANSACTION_DECISIONS)).isEqualTo(2);
  }

  @Test
  void letsNoSharedIntentBypassWaitingPut() {
    FrameRules.Rule vote =
        prepareWrite(client.transaction().ifValue(key, "old").put(homeKey, "new"));
    var put = other.putAsync(key, "later");
    cluster.runFor(STEP);
    var second =
        client.transaction().get(key).put(homeKey + "-second", "new").commitWithResultAsync();

    raceWithRule(put, vote);

    assertThat(awaitSuccess(second).values().values())
        .map(KeyValue::valueAsString)
        .containsExactly("later");
  }

  @Test
  void runsConflictingTransactionsOfTwoHomesWithoutDeadlock() {
    String otherHomeKey = cluster.findHashTag(home - 1) + "/key";
    long startNanos = cluster.getNanos();
    for (int i = 0; i < 20; i++) {
      writes.add(
          client
              .transaction()
              .increment(key + "-n", 1)
              .increment(thirdKey + "-n", 1)
              .increment(i % 2 == 0 ? homeKey + "-n" : otherHomeKey + "-n", 1)
              .commitWithResultAsync());
      cluster.runFor(Duration.ofNanos(100_000));
    }
    writes.forEach(this::awaitSuccess);

    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofMillis(900));
    assertThat(List.of(key + "-n", thirdKey + "-n")).map(this::readValue).containsOnly("20");
  }

  @Test
  void checksFenceOnlyAfterAllVotes() {
    Lock lock = awaitSuccess(client.acquireLockAsync(thirdKey));
    FrameRules.Rule prepare =
        rules.holdFrames(selectSteps(TransactionStep.Prepare.class::isInstance));
    var write = createWrite().fencedBy(lock).commitWithResultAsync();
    cluster.runFor(STEP);
    awaitSuccess(lock.releaseAsync());
    prepare.remove();

    assertThat(awaitFailure(write)).isInstanceOf(StaleTokenException.class);
    assertThat(List.of(key, homeKey)).map(this::readValue).containsOnly("old");
  }

  @Test
  void delaysNextHoldersGetOfHomeKeyFromCheckOn() {
    Lock lock = awaitSuccess(client.acquireLockAsync(thirdKey));
    awaitSuccess(client.putAsync(homeKey, "old", PutOptions.defaults().fencedBy(lock)));
    FrameRules.Rule answer =
        rules.holdFrames(
            frame ->
                frame.source().equals(cluster.getPrimary(thirdPartition).getMachine())
                    && frame.target().equals(homePrimary.getMachine()));
    var write = createWrite().fencedBy(lock).commitWithResultAsync();
    cluster.runFor(STEP);
    awaitSuccess(lock.releaseAsync());
    awaitSuccess(other.acquireLockAsync(thirdKey));

    assertThat(decodeValue(raceWithRule(other.getAsync(homeKey), answer))).isEqualTo("new");
    awaitSuccess(write);
  }

  @Test
  void readsAgainAfterChangeBetweenReadsOfTwoPartitions() {
    FrameRules.Rule firstRead =
        rules.holdFrames(selectSteps(TransactionStep.Read.class::isInstance));
    var read = client.getAllAtomicallyAsync(List.of(key, homeKey));
    cluster.runFor(STEP);
    awaitSuccess(other.putAsync(homeKey, "new"));
    awaitSuccess(other.putAsync(key, "new"));

    assertThat(raceWithRule(read, firstRead).values())
        .map(KeyValue::valueAsString)
        .containsOnly("new");
    awaitQuiescence();
  }

  @Test
  void noticesKeyThatExistedOnlyBetweenRounds() {
    String absentKey = thirdKey + "-absent";
    FrameRules.Rule firstRead =
        rules.holdFrames(
            selectSteps(TransactionStep.Read.class::isInstance)
                .and(frame -> frame.target().equals(participantPrimary.getMachine())));
    var read = client.getAllAtomicallyAsync(List.of(key, absentKey, homeKey));
    cluster.runFor(STEP);
    FrameRules.Rule secondRead =
        rules.holdFrames(
            selectSteps(TransactionStep.Read.class::isInstance)
                .and(frame -> !frame.target().equals(participantPrimary.getMachine())));
    awaitSuccess(other.putAsync(absentKey, "present"));
    awaitSuccess(other.putAsync(key, "only while present"));
    firstRead.remove();
    cluster.runFor(STEP);
    awaitSuccess(other.putAsync(key, "new"));
    awaitSuccess(other.deleteAsync(absentKey));

    assertThat(raceWithRule(read, secondRead).values())
        .map(KeyValue::valueAsString)
        .containsExactly("new", "old");
  }

  @Test
  void readsUnchangedKeysWithoutRecord() {
    long lastIndex = cluster.getCommittedLog(participant).getLastIndex();

    assertThat(awaitSuccess(client.getAllAtomicallyAsync(List.of(key, prefix + "absent", homeKey))))
        .hasSize(2);

    assertThat(cluster.getCommittedLog(participant).getLastIndex()).isEqualTo(lastIndex);
  }

  private FrameRules.Rule prepareWrite(Transaction transaction) {
    return runUntilVote(() -> writes.add(transaction.commitWithResultAsync()));
  }
}
