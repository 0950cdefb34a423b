package io.tenure.verification.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.security.SecurityDirectory;
import io.tenure.verification.ClusterExtension;
import io.tenure.verification.audit.Event.Call;
import io.tenure.verification.audit.Event.Delivery;
import io.tenure.verification.audit.Event.Hold;
import io.tenure.verification.audit.Event.Listing;
import io.tenure.verification.audit.Event.ResourceCall;
import io.tenure.verification.audit.Event.Share;
import io.tenure.verification.audit.Reply.Outcome;
import io.tenure.verification.audit.Request.CallType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Records a secure cluster, and shows that every check fails on a falsified recording. */
class AuditTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(1, 8, Map.of(), /* secure= */ true);

  @TempDir static Path directory;

  private List<Event> events = List.of();

  @BeforeAll
  static void recordRun() throws Exception {
    SecurityDirectory security =
        Objects.requireNonNull(CLUSTER.getCluster().findSecurityDirectory());
    String token =
        security.createToken(SecurityDirectory.ADMIN, List.of(), Instant.now().plusSeconds(3600));
    // The nodes load the new token within 2 s.
    Thread.sleep(Duration.ofSeconds(3));
    try (Recording recording = new Recording(directory.resolve("audit.jsonl.gz"));
        Connections connections =
            new Connections(
                CLUSTER.getCluster().getEndpoints(), security.getCaFile(), token, recording)) {
      new Recorder(connections, recording, Duration.ofSeconds(12)).recordRun(() -> {});
    }
  }

  @BeforeEach
  void readRecording() throws IOException {
    events = Recording.readEvents(directory.resolve("audit.jsonl.gz"));
  }

  @Test
  void passesEveryCheckOnUnchangedRecording() {
    Findings findings = RecordedRun.checkEvents(events);
    assertThat(findings.getViolatedChecks()).as(findings.formatReport()).isEmpty();
    assertThat(findings.getTestedChecks()).containsExactlyInAnyOrder(Check.values());
  }

  @ParameterizedTest
  @EnumSource
  void failsOnFalsifiedRecording(Check check) {
    List<Event> falsified = falsifyEvents(check);
    assertThat(RecordedRun.checkEvents(falsified).getViolatedChecks()).contains(check);
  }

  @Test
  void failsOnWatchThatRepeatsReordersOrMissesChanges() {
    assertThat(
            List.of(
                addWatchWithChanges(0, 0, 1, 1),
                addWatchWithChanges(0, 0, 2, 1),
                addWatchWithChanges(Integer.MAX_VALUE, 0, 1)))
        .map(falsified -> RecordedRun.checkEvents(falsified).getViolatedChecks())
        .containsOnly(Set.of(Check.WATCH_CHANGES));
    assertThat(RecordedRun.checkEvents(addWatchWithChanges(0, 1, 2)).getViolatedChecks())
        .contains(Check.WATCH_STATE);
  }

  @ParameterizedTest
  @CsvSource({"SWAP,TRANSACTION_READS", "INCREMENT,COUNTERS"})
  void failsOnRefusalOfTrueCondition(CallType type, Check check) {
    ResourceCall call = findResourceCall(type);
    Request request = Request.create(type, call.request().key);
    request.expectedValue = call.request().value;
    Reply refusal = new Reply(Outcome.CONDITION_FAILED, call.reply().version(), "", 0, 0, 0);

    assertThat(
            RecordedRun.checkEvents(addEvent(new ResourceCall(request, refusal, 0, 0)))
                .getViolatedChecks())
        .containsExactly(check);
  }

  @Test
  void failsOnStaleAtomicRead() {
    ResourceCall read = findReadOfTransfers();
    Reply emptyAccounts = Reply.ofValue(0, read.reply().value().replaceAll("[^,]", ""));
    Event stale = new ResourceCall(read.request(), emptyAccounts, read.endNanos() + 1, Event.NEVER);

    assertThat(RecordedRun.checkEvents(addEvent(stale)).getViolatedChecks())
        .containsExactly(Check.ATOMIC_READS);
  }

  @Test
  void failsOnAtomicReadOfLeasedKeyBeforeItsPut() {
    ResourceCall put =
        findEvent(ResourceCall.class, call -> call.request().lease != 0 && call.reply().isOk());
    Request read = Request.create(CallType.GET_ATOMICALLY, "");
    read.keys = List.of(put.request().key);
    Reply reply = Reply.ofValue(0, put.request().value);
    Event early = new ResourceCall(read, reply, put.startNanos() - 2, put.startNanos() - 1);

    assertThat(RecordedRun.checkEvents(addEvent(early)).getViolatedChecks())
        .containsExactly(Check.ATOMIC_READS);
  }

  @Test
  void failsOnRefusedTransferThatTookEffect() {
    ResourceCall transfer = findTransfer();
    events = events.stream().filter(event -> !event.equals(transfer)).toList();

    assertThat(
            RecordedRun.checkEvents(addReply(transfer, Reply.ofError(Outcome.REFUSED, "")))
                .getViolatedChecks())
        .containsExactly(Check.TRANSFERS);
  }

  @Test
  void failsOnDeadLetterWithoutAttempts() {
    String job = ResourceWorker.QUEUE + "job";
    List<FeedEntry> move =
        List.of(
            new FeedEntry("1", 0, 1, "delete", job, "", 0, 0, false),
            new FeedEntry("2", 0, 1, "put", ResourceWorker.DEAD_LETTERS + "job", job, 0, 0, false));

    assertThat(RecordedRun.checkEvents(addEvent(new Event.ResourceFeed(move))).getViolatedChecks())
        .containsExactly(Check.JOB_ATTEMPTS);
  }

  /** Returns a correct watch of the cold keys, of which even a slow run writes several. */
  private Event.Watch createWatch() {
    Listing scan = createEmptyListing(Listing.Source.SCAN);
    WatchTarget target = new WatchTarget(WatchTarget.Kind.PREFIX, scan.prefix() + "{cold}/");
    return new Event.Watch(
        target, List.of(), 0, 1, 0, target.selectChanges(new RecordedRun(events).finalFeed));
  }

  private List<Event> addWatchWithChanges(int awaitedFeedSize, int... changeIndexes) {
    Event.Watch watch = createWatch();
    return addEvent(
        new Event.Watch(
            watch.target(),
            watch.rows(),
            watch.startNanos(),
            watch.stateNanos(),
            awaitedFeedSize,
            IntStream.of(changeIndexes).mapToObj(watch.changes()::get).toList()));
  }

  private List<Event> falsifyEvents(Check check) {
    Call put =
        findCall(
            call -> call.request().type == CallType.PUT && call.request().key.contains("cold"));
    FeedEntry change =
        new RecordedRun(events)
            .finalFeed.stream()
                .filter(entry -> entry.value().equals(put.request().value))
                .findFirst()
                .orElseThrow();
    Hold hold =
        findEvent(
            Hold.class,
            held -> held.startNanos() + 1 < held.endNanos() && held.key().contains("job"));
    Hold expiring =
        findEvent(Hold.class, held -> isLongHold(held) && held.expiryLimitNanos() != Event.NEVER);
    return switch (check) {
      case DURABILITY -> replaceChange(change, Delivery.FINAL_READER, List.of());
      case LINEARIZABILITY -> addEvent(createStaleRead(put));
      case AT_MOST_ONCE ->
          replaceChange(change, Delivery.FINAL_READER, List.of(change, copyChange(change, 1)));
      case NO_EFFECT_AFTER_REFUSAL -> addEvent(copyCall(put, "java", Outcome.REFUSED));
      case CONDITIONS -> {
        put.request().expectedVersion = put.reply().version();
        yield events;
      }
      case TRANSACTIONS -> {
        findCall(call -> call.request().type == CallType.TRANSACTION).request().secondKey = "other";
        yield events;
      }
      case IDEMPOTENCY_KEYS ->
          addEvent(
              new Event.Repetition(
                  put.request(), put.reply(), Reply.ofVersion(put.reply().version() + 1)));
      case SCANS -> addEvent(createEmptyListing(Listing.Source.SCAN));
      case SNAPSHOTS -> addEvent(createEmptyListing(Listing.Source.SNAPSHOT));
      case EXCLUSION -> addEvent(copyHold(hold, hold.startNanos() + 1, hold.endNanos()));
      case RISING_TOKENS -> addEvent(copyHold(hold, hold.endNanos(), hold.endNanos() + 1));
      case NO_EARLY_EXPIRY -> addEvent(copyHold(expiring, expiring.startNanos(), Event.NEVER));
      case NO_LATE_EXPIRY ->
          addEvent(new Hold(expiring.key(), expiring.version(), 0, 0, expiring.startNanos()));
      case FENCED_WRITES -> {
        findCall(call -> call.request().key.endsWith("-state")).request().token--;
        yield events;
      }
      case TRANSACTION_READS -> {
        ResourceCall swap = findResourceCall(CallType.SWAP);
        yield addReply(swap, Reply.ofValue(swap.reply().version(), swap.request().value));
      }
      case COUNTERS -> {
        findResourceCall(CallType.INCREMENT).request().delta++;
        yield events;
      }
      case TRANSFERS -> { // Only the debit is in the feed.
        findTransfer().request().secondKey = "other";
        yield events;
      }
      case ATOMIC_READS -> { // The read has only the credit of a transfer.
        ResourceCall read = findReadOfTransfers();
        yield addEvent(
            new ResourceCall(
                read.request(),
                Reply.ofValue(0, read.reply().value().replaceFirst("-[0-9]+", "")),
                0,
                Event.NEVER));
      }
      case LOCK_GROUPS -> addEvent(new Event.LostGroup(1, List.of("lock")));
      // Every client still relies on its grant.
      case CAPACITY ->
          events.stream()
              .map(
                  event ->
                      event instanceof Share share
                          ? new Share(
                              share.lock(),
                              share.token(),
                              share.weight(),
                              share.startNanos(),
                              Event.NEVER)
                          : event)
              .toList();
      case LOCK_SETS -> addEvent(new Event.RefusedSet(List.of("lock")));
      case JOB_ATTEMPTS -> {
        ResourceCall claim = findResourceCall(CallType.CLAIM);
        Reply job = claim.reply();
        yield addReply(
            claim, new Reply(Outcome.OK, job.version(), job.value(), 0, 0, job.attempt() + 1));
      }
      case JOB_DELAYS -> {
        String key = findResourceCall(CallType.CLAIM).reply().value();
        findEvent(ResourceCall.class, call -> call.request().value.equals(key))
                .request()
                .delayMillis =
            Duration.ofHours(1).toMillis();
        yield events;
      }
      case FEED_ORDER -> replaceChange(change, Delivery.FINAL_READER, List.of(change, change));
      case FEED_RESUME -> replaceChange(change, "reader-0", List.of());
      case FEED_ONLY_COMMITTED ->
          addEvent(new Delivery("reader-0", List.of(copyChange(change, 1)), false, 0));
      case WATCH_STATE -> { // The state had been replaced before the watch started.
        Event.Watch watch = createWatch();
        yield addEvent(
            new Event.Watch(
                watch.target(),
                watch.rows(),
                Event.NEVER - 2,
                Event.NEVER - 1,
                0,
                watch.changes()));
      }
      case WATCH_CHANGES -> addWatchWithChanges(0, 0, 2);
      case NAMED_CONSUMERS -> replaceChange(change, Delivery.CONSUMER, List.of());
      case AUTHENTICATION -> addEvent(copyCall(put, CallWorker.UNAUTHORIZED, Outcome.OK));
      case DOCUMENTED_ERRORS -> addEvent(copyCall(put, "java", Outcome.LOCK_HELD));
    };
  }

  private static boolean isLongHold(Hold hold) {
    return hold.endNanos() - hold.startNanos() > Duration.ofMillis(500).toNanos();
  }

  /** Creates a read that starts after {@code put} and returns the version before it. */
  private Call createStaleRead(Call put) {
    Register register = new RecordedRun(events).getRegister(put.request().key);
    long version = register.getVersionBefore(put.reply().version());
    FeedEntry previous = register.findChange(register.findStateOfVersion(version));
    return new Call(
        "java",
        Request.create(CallType.GET, put.request().key),
        Reply.ofValue(version, previous == null ? "" : previous.value()),
        put.endNanos() + 1,
        put.endNanos() + 2);
  }

  private Listing createEmptyListing(Listing.Source source) {
    Listing scan = findEvent(Listing.class, found -> found.source() == Listing.Source.FINAL_SCAN);
    return new Listing(source, scan.prefix(), List.of(), scan.startNanos(), scan.endNanos());
  }

  private static Call copyCall(Call call, String api, Outcome outcome) {
    return new Call(
        api, call.request(), Reply.ofError(outcome, ""), call.startNanos(), call.endNanos());
  }

  private static Hold copyHold(Hold hold, long startNanos, long endNanos) {
    return new Hold(hold.key(), hold.version(), startNanos, endNanos, Event.NEVER);
  }

  private static FeedEntry copyChange(FeedEntry put, long indexOffset) {
    return new FeedEntry(
        "copy",
        put.partition(),
        put.index() + indexOffset,
        "put",
        put.key(),
        put.value(),
        0,
        0,
        false);
  }

  private List<Event> replaceChange(FeedEntry change, String reader, List<FeedEntry> replacement) {
    Function<FeedEntry, Stream<FeedEntry>> replace =
        entry -> entry.equals(change) ? replacement.stream() : Stream.of(entry);
    return events.stream()
        .map(
            event ->
                event instanceof Delivery delivery && delivery.reader().equals(reader)
                    ? new Delivery(
                        reader,
                        delivery.entries().stream().flatMap(replace).toList(),
                        delivery.isSaved(),
                        delivery.nanos())
                    : event)
        .toList();
  }

  private List<Event> addEvent(Event event) {
    List<Event> extended = new ArrayList<>(events);
    extended.add(event);
    return extended;
  }

  private List<Event> addReply(ResourceCall call, Reply reply) {
    return addEvent(new ResourceCall(call.request(), reply, call.startNanos(), call.endNanos()));
  }

  private ResourceCall findResourceCall(CallType type) {
    return findEvent(
        ResourceCall.class,
        call -> call.request().type == type && call.reply().isOk() && call.reply().version() != 0);
  }

  private ResourceCall findTransfer() {
    return findEvent(
        ResourceCall.class,
        call -> call.request().type == CallType.TRANSFER && call.reply().isOk());
  }

  private ResourceCall findReadOfTransfers() {
    return findEvent(
        ResourceCall.class,
        call ->
            call.request().type == CallType.GET_ATOMICALLY
                && call.reply().isOk()
                && call.reply().value().contains("-"));
  }

  private Call findCall(Predicate<Call> filter) {
    return findEvent(Call.class, call -> call.reply().isOk() && filter.test(call));
  }

  private <T extends Event> T findEvent(Class<T> type, Predicate<T> filter) {
    return events.stream()
        .filter(type::isInstance)
        .map(type::cast)
        .filter(filter)
        .findFirst()
        .orElseThrow();
  }
}
