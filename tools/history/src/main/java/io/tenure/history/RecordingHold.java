package io.tenure.history;

import io.tenure.client.Hold;
import io.tenure.client.internal.hold.TimedHold;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** A lock or lease that records what happens to it after its grant. */
abstract class RecordingHold<H extends Hold> implements Hold, TimedHold {
  final H hold;
  private final RecordingClient client;
  private final String lockName;
  private final long token;
  private final long leaseId;
  private final long ttlMillis;

  RecordingHold(
      RecordingClient client, H hold, String lockName, long token, long leaseId, long ttlMillis) {
    this.client = client;
    this.hold = hold;
    this.lockName = lockName;
    this.token = token;
    this.leaseId = leaseId;
    this.ttlMillis = ttlMillis;
    hold.onRenewed(this::recordRenewal);
    hold.onLost(this::recordLoss);
  }

  @Override
  public CompletableFuture<Void> releaseAsync() {
    long startNanos = client.clock.getNanos();
    boolean heldBefore = hold.isHeld();
    CompletableFuture<Void> call = hold.releaseAsync();
    // Releasing a hold that has ended succeeds without an answer from the server.
    boolean sent =
        heldBefore
            && client.clock.getNanos() < client.clock.convertClientNanos(hold.deadlineNanos());
    return client.recorder.recordCall(
        call, (outcome, _) -> createRelease(startNanos, sent ? outcome : Outcome.UNKNOWN));
  }

  @Override
  public void release() {
    RecordingClient.awaitResult(releaseAsync());
  }

  @Override
  public void close() {
    releaseAsync().handle((_, _) -> true).join();
  }

  @Override
  public void abandon() {
    long startNanos = client.clock.getNanos();
    hold.abandon();
    client.recorder.append(
        createCall(LockCall.Type.ABANDON, startNanos, Outcome.OK, hold.deadlineNanos()));
  }

  @Override
  public boolean isHeld() {
    return hold.isHeld();
  }

  @Override
  public long deadlineNanos() {
    return hold.deadlineNanos();
  }

  @Override
  public long getLastSendNanos() {
    return ((TimedHold) hold).getLastSendNanos();
  }

  @Override
  public Duration timeLeft() {
    return hold.timeLeft();
  }

  @Override
  public void onLost(Runnable callback) {
    hold.onLost(callback);
  }

  @Override
  public void onRenewed(LongConsumer listener) {
    hold.onRenewed(listener);
  }

  LockCall createRelease(long startNanos, Outcome outcome) {
    return createCall(LockCall.Type.RELEASE, startNanos, outcome, hold.deadlineNanos());
  }

  private void recordLoss() {
    long lossNanos = client.clock.getNanos();
    client.recorder.append(new HistoryEvent.LockLost(client.clientId, lockName, token, lossNanos));
    if (client.closing) {
      client.recorder.append(createRelease(lossNanos, Outcome.UNKNOWN));
    }
  }

  private void recordRenewal(long clientDeadlineNanos) {

    client.recorder.append(
        createCall(
            LockCall.Type.RENEW,
            client.clock.convertClientNanos(getLastSendNanos()),
            Outcome.OK,
            clientDeadlineNanos));
  }

  private LockCall createCall(
      LockCall.Type type, long startNanos, Outcome outcome, long clientDeadlineNanos) {
    return new LockCall(
        client.clientId,
        type,
        lockName,
        startNanos,
        client.clock.getNanos(),
        outcome,
        token,
        ttlMillis,
        0,
        client.clock.convertClientNanos(clientDeadlineNanos),
        leaseId);
  }
}
