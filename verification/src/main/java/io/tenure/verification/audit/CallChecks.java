package io.tenure.verification.audit;

import io.tenure.verification.audit.Event.Call;
import io.tenure.verification.audit.Register.Claim;
import io.tenure.verification.audit.Reply.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Matches calls with the changes of the final feed, and adds their observations to the registers.
 */
final class CallChecks {
  private final RecordedRun run;
  private final Findings findings;
  private final Map<String, List<FeedEntry>> putsByValue = new HashMap<>();
  private final Map<String, Call> writesByValue = new HashMap<>();
  private final Set<FeedEntry> acknowledgedChanges = new HashSet<>();

  /** By key, the deletes and acquisitions that may have had an effect without reporting it. */
  private final Map<String, Integer> uncertainCallCounts = new HashMap<>();

  /** By lock and token, the time at which an acquisition returned that grant. */
  private final Map<String, NavigableMap<Long, Long>> grantNanosByLock = new HashMap<>();

  CallChecks(RecordedRun run, Findings findings) {
    this.run = run;
    this.findings = findings;
  }

  void checkCalls() {
    for (FeedEntry change : run.finalFeed) {
      if (change.kind().equals("put")) {
        putsByValue.computeIfAbsent(change.value(), _ -> new ArrayList<>()).add(change);
      }
    }
    for (Call call : run.listEvents(Call.class)) {
      if (call.request().type == Request.CallType.ACQUIRE && call.reply().isOk()) {
        getGrantNanos(call.request().key).merge(call.reply().version(), call.endNanos(), Math::min);
      }
    }
    run.listEvents(Call.class).forEach(this::checkCall);
    run.registers.forEach(this::checkCauses);
    for (Event.Repetition repetition : run.listEvents(Event.Repetition.class)) {
      Reply first = repetition.first();
      Reply second = repetition.second();
      findings.expect(
          Check.IDEMPOTENCY_KEYS,
          first.outcome() == second.outcome()
              && first.version() == second.version()
              && first.lease() == second.lease()
              && (!first.isOk() || first.value().equals(second.value())),
          "the first result again",
          repetition);
    }
    for (Event.Failure failure : run.listEvents(Event.Failure.class)) {
      findings.expect(Check.DOCUMENTED_ERRORS, false, "every worker to finish", failure);
    }
  }

  private void checkCall(Call call) {
    Request request = call.request();
    Reply reply = call.reply();
    checkOutcome(call);
    if (request.waitMillis > 0) {
      // A waiter queues again whenever its lease expires, which may be after an unreported grant.
      long waitedMillis = TimeUnit.NANOSECONDS.toMillis(call.endNanos() - call.startNanos());
      uncertainCallCounts.merge(
          request.key, (int) (waitedMillis / request.ttlMillis), Integer::sum);
    }
    switch (reply.outcome()) {
      case CONDITION_FAILED ->
          addObservation(call, request.key, Claim.VERSION_IS_NOT, request.expectedVersion);
      case LOCK_HELD -> addObservation(call, request.key, Claim.VERSION_IS_NOT, 0);
      case STALE_TOKEN ->
          addObservation(
              call,
              request.fenceLock.isEmpty() ? request.key : request.fenceLock,
              Claim.VERSION_IS_NOT,
              request.token);
      default -> {}
    }
    if (request.type == Request.CallType.PUT || request.type == Request.CallType.TRANSACTION) {
      checkWrite(call);
    } else if (reply.isOk()) {
      checkSuccess(call);
    } else if (!request.isRead()
        && request.type != Request.CallType.RELEASE
        && (reply.outcome() == Outcome.UNKNOWN || request.waitMillis > 0)) {
      uncertainCallCounts.merge(request.key, 1, Integer::sum);
    }
  }

  private void checkOutcome(Call call) {
    Request request = call.request();
    Outcome outcome = call.reply().outcome();
    if (call.api().equals(CallWorker.UNAUTHORIZED)) {
      findings.expect(
          Check.AUTHENTICATION,
          outcome != Outcome.OK && !putsByValue.containsKey(request.value),
          "no effect with an invalid access token",
          call);
      return;
    }
    boolean isDocumented =
        switch (outcome) {
          case OK, REFUSED, UNKNOWN -> true;
          case CONDITION_FAILED -> request.expectedVersion != Request.ANY_VERSION;
          case LOCK_HELD -> request.type == Request.CallType.ACQUIRE;
          case STALE_TOKEN -> request.token != 0;
          case LEASE_NOT_FOUND -> request.lease != 0 || request.type == Request.CallType.ACQUIRE;
          case NOT_AUTHORIZED, UNEXPECTED -> false;
        };
    findings.expect(Check.DOCUMENTED_ERRORS, isDocumented, "an outcome that fits the call", call);
  }

  private void checkSuccess(Call call) {
    Request request = call.request();
    long version = call.reply().version();
    Register register = run.getRegister(request.key);
    switch (request.type) {
      case GET, CHECK_TOKEN -> {
        addObservation(call, request.key, Claim.VERSION_IS, version);
        FeedEntry put = register.findChange(register.findStateOfVersion(version));
        if (put != null && !put.value().equals(call.reply().value())) {
          findings.expect(Check.LINEARIZABILITY, false, "the value of that version", call, put);
        }
      }
      case DELETE -> {
        if (version == 0) {
          addObservation(call, request.key, Claim.VERSION_IS, 0);
        } else {
          checkAcknowledged(call, request.key, register.findStateAtIndex(version), "delete");
          checkCondition(call, version);
        }
      }
      case ACQUIRE ->
          checkAcknowledged(call, request.key, register.findStateOfVersion(version), "lock_grant");
      case RELEASE -> {
        int endState = register.findStateOfVersion(request.token) + 1;
        FeedEntry end = register.findChange(endState);
        if (request.mayOnlyRevoke && (end == null || !end.kind().equals("lock_release"))) {
          addObservation(call, request.key, Claim.VERSION_IS, request.token);
        } else {
          checkAcknowledged(call, request.key, endState, "lock_release");
        }
      }
      default -> {}
    }
  }

  private void checkWrite(Call call) {
    Request request = call.request();
    writesByValue.put(request.value, call);
    List<FeedEntry> puts = putsByValue.getOrDefault(request.value, List.of());
    if (call.reply().isOk()) {
      findings.expect(
          Check.DURABILITY,
          puts.stream().anyMatch(put -> put.index() == call.reply().version()),
          "the acknowledged write in the final feed",
          call,
          puts);
    } else if (call.reply().outcome() != Outcome.UNKNOWN) {
      findings.expect(Check.NO_EFFECT_AFTER_REFUSAL, puts.isEmpty(), "no effect", call, puts);
    }
    if (puts.isEmpty()) {
      return;
    }
    long index = puts.getFirst().index();
    findings.expect(
        Check.AT_MOST_ONCE,
        puts.stream().allMatch(put -> put.index() == index),
        "one record for the call",
        call,
        puts);
    for (FeedEntry put : puts) {
      int state = run.getRegister(put.key()).findStateOfVersion(put.index());
      addObservation(call, put.key(), Claim.CREATED_STATE, state);
    }
    checkCondition(call, index);
    if (request.type == Request.CallType.TRANSACTION) {
      checkTransaction(call, puts);
    }
    if (!request.fenceLock.isEmpty()) {
      checkFence(call, puts.getFirst());
    }
  }

  private void checkTransaction(Call call, List<FeedEntry> puts) {
    Request request = call.request();
    boolean isComplete =
        puts.stream()
            .map(FeedEntry::key)
            .toList()
            .containsAll(List.of(request.key, request.secondKey));
    if (request.releasesLock && !request.mayOnlyRevoke) {
      Register lock = run.getRegister(request.fenceLock);
      FeedEntry release = lock.findChange(lock.findStateAtIndex(puts.getFirst().index()));
      isComplete &= release != null && release.kind().equals("lock_release");
    }
    findings.expect(Check.TRANSACTIONS, isComplete, "all operations in one record", call, puts);
  }

  private void checkFence(Call call, FeedEntry put) {
    Request request = call.request();
    Register lock = run.getRegister(request.fenceLock);
    addObservation(call, request.fenceLock, Claim.VERSION_IS, request.token);
    Map.Entry<Long, Long> nextGrant = getGrantNanos(request.fenceLock).higherEntry(request.token);
    if (nextGrant != null) {
      // No call that starts after the next grant may miss the write, as if it had ended by then.
      Register key = run.getRegister(put.key());
      key.observations.add(
          new Register.Observation(
              Claim.CREATED_STATE,
              key.findStateOfVersion(put.index()),
              call.startNanos(),
              nextGrant.getValue(),
              Check.FENCED_WRITES,
              call));
    }
    if (lock.isLock() && lock.changes.getFirst().partition() == put.partition()) {
      findings.expect(
          Check.FENCED_WRITES,
          lock.getVersionBefore(put.index()) == request.token,
          "the write in the log while its grant is current",
          call);
    }
  }

  private NavigableMap<Long, Long> getGrantNanos(String lock) {
    return grantNanosByLock.computeIfAbsent(lock, _ -> new TreeMap<>());
  }

  private void checkCondition(Call call, long index) {
    Request request = call.request();
    if (request.expectedVersion != Request.ANY_VERSION) {
      findings.expect(
          Check.CONDITIONS,
          run.getRegister(request.key).getVersionBefore(index) == request.expectedVersion,
          "the required version before the write",
          call);
    }
  }

  private void checkAcknowledged(Call call, String key, int state, String kind) {
    FeedEntry change = run.getRegister(key).findChange(state);
    boolean isPresent = change != null && change.kind().equals(kind);
    findings.expect(
        Check.DURABILITY,
        isPresent && acknowledgedChanges.add(change),
        "a change of its own in the final feed",
        call);
    if (isPresent) {
      addObservation(call, key, Claim.CREATED_STATE, state);
    }
  }

  /** Checks that a call explains each change, and that no write follows a later holder's. */
  private void checkCauses(String key, Register register) {
    int uncertainCallCount = uncertainCallCounts.getOrDefault(key, 0);
    long highestToken = 0;
    for (FeedEntry change : register.changes) {
      if (change.kind().equals("put")) {
        Call call = writesByValue.get(change.value());
        findings.expect(
            Check.AT_MOST_ONCE,
            call != null && List.of(call.request().key, call.request().secondKey).contains(key),
            "a call that sent the put",
            change);
        if (call != null && !call.request().fenceLock.isEmpty()) {
          highestToken = Math.max(highestToken, call.request().token);
          findings.expect(
              Check.FENCED_WRITES,
              call.request().token == highestToken,
              "no write after one with a higher token",
              call);
        }
      } else if (change.kind().equals("lock_grant")
          || (change.kind().equals("delete") && !change.isExpiry())) {
        findings.expect(
            Check.AT_MOST_ONCE,
            acknowledgedChanges.contains(change)
                || isReplacedGrant(register, change)
                || uncertainCallCount-- > 0,
            "a call that can have caused the change",
            change);
      }
    }
  }

  /** Returns whether one record ended the grant and gave its lease a new token (R7). */
  private static boolean isReplacedGrant(Register lock, FeedEntry change) {
    int state = lock.findStateOfVersion(change.token());
    FeedEntry end = lock.findChange(state + 1);
    FeedEntry next = lock.findChange(state + 2);
    return change.kind().equals("lock_grant")
        && end != null
        && next != null
        && next.index() == end.index()
        && next.lease() == change.lease();
  }

  private void addObservation(Call call, String key, Claim claim, long operand) {
    long endNanos = call.reply().outcome() == Outcome.UNKNOWN ? Event.NEVER : call.endNanos();
    run.getRegister(key)
        .observations
        .add(
            new Register.Observation(
                claim, operand, call.startNanos(), endNanos, Check.LINEARIZABILITY, call));
  }
}
