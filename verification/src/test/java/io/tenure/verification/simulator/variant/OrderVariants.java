package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects in write order (R22), the discard floor (R10) and the client's clock bounds (R21). */
final class OrderVariants {
  private static final String ADMISSION = "core.state.serving.WriteAdmission";
  private static final String DISPATCHER = "client.internal.call.CallDispatcher";
  private static final String CHAINS = "client.internal.call.WriteChains";
  private static final String CALL = "client.internal.link.Call";
  private static final String CLOCK = "protocol.request.NodeClock";
  private static final String ABANDONED_PUT =
      "WriteOrderTest.dropsAbandonedPutThatArrivesAfterLaterDeleteOfAbsentKey";
  private static final String CALM_PIPELINE =
      "WriteOrderTest.pipelinesColdDeletesFailedConditionsAndFencedWritesWithoutRetry";
  private static final String FROZEN_CLIENT =
      "DiscardFloorTest.reportsUnknownOutcomeToClientThatWasFrozenBeyondItsRequestId";
  private static final String SLOW_CLOCK =
      "ClientClockTest.neverUnderestimatesNodeClockWithSlowClockAndDelayedResponses";

  private OrderVariants() {}

  static List<BrokenVariant> listVariants() {
    return List.of(
        new BrokenVariant(
                "Parked writes resume in reverse order",
                "verification.simulator.CallQueueTest.resumesParkedWritesAheadOfTheCallersQueuedOnes")
            .replaceSource("core.node.ParkedCalls", "calls.reversed()", "calls"),
        new BrokenVariant(
                "Writes have no order",
                "WriteOrderTest.keepsOrderOfPutsThatAStalledPartitionRefused")
            .replaceSource(CALL, "this.ordered = write &&", "this.ordered = false &&"),
        new BrokenVariant(
                "Primary ignores the predecessor",
                "WriteOrderTest.refusesPutThatArrivesBeforeItsClientKnowsOfThePredecessorsRefusal")
            .replaceSource(ADMISSION, "request.predecessorSequence() > lastSequence", "false"),
        new BrokenVariant(
                "Predecessor without effects gets no record",
                "WriteOrderTest.returnsOriginalResultsOfWritesWithoutEffectAfterFailover")
            .replaceSource(
                ADMISSION, "state.appendPredecessorRecord(request, predecessorResult);", ""),
        new BrokenVariant("Abandoned write is evaluated after a later one", ABANDONED_PUT)
            .replaceSource(ADMISSION, "request.sequence() < lastSequence", "false"),
        new BrokenVariant("Write without effects leaves an unknown outcome open", ABANDONED_PUT)
            .replaceSource(CHAINS, "call.recordRequested = hasUnknownOutcome(call.partition);", ""),
        new BrokenVariant(
                "Only the highest unknown outcome requires records",
                "WriteOrderTest.dropsAbandonedPutAfterDeleteThatPrecedesAnAbandonedRelease")
            .replaceSource(
                CHAINS,
                "= hasUnknownOutcome(call.partition);",
                "= call.sequence > unknownSequences.getOrDefault(call.partition, Long.MAX_VALUE);"),
        new BrokenVariant(
                "Release bypasses its holder's writes",
                "WriteOrderTest.releasesLockAfterItsHoldersRefusedWrites")
            .replaceSource(
                CALL, "!(operation instanceof Operation.Renewal)", "!operation.isUrgent()"),
        new BrokenVariant(
                "Renewal waits for earlier writes",
                "StalledCheckTest.renewsLeaseWhileAnEarlierWriteIsRetried")
            .replaceSource(CALL, "!(operation instanceof Operation.Renewal)", "true"),
        new BrokenVariant(
                "Write bypasses the unstarted calls of a batch",
                "WriteOrderTest.ordersWritesAfterBatchesThatExceedTheirWindow")
            .replaceSource(
                "client.internal.call.ClientEngine", "!batches.offerWrite(call)", "true"),
        new BrokenVariant("Write bypasses its predecessor's row load", CALM_PIPELINE)
            .replaceSource(
                "core.state.serving.PrimaryState",
                "call.getRequest().predecessorSequence() == 0",
                "true"),
        new BrokenVariant(
                "Client sends new writes behind refused attempts",
                "WriteOrderTest.sendsNewWritesOnceAfterBusyPipelineWasRefused")
            .replaceSource(CHAINS, "&& !call.refusalExpected", ""),
        new BrokenVariant("Partition has no discard floor", FROZEN_CLIENT)
            .replaceSource(ADMISSION, "requests.mayHaveDiscarded(request.origin())", "false"),
        new BrokenVariant("Every attempt gets a new origin", FROZEN_CLIENT)
            .replaceSource(DISPATCHER, "!call.mayTakeEffect() ||", "true ||"),
        new BrokenVariant(
                "Origin keeps a sample of the previous boot",
                "CallOriginTest.appliesWriteOnceWhoseFirstAttemptUsedAConnectionFromBeforeThePrimarysReboot")
            .replaceSource(DISPATCHER, "origin.compareTo(call.origin) < 0", "false"),
        new BrokenVariant(
                "Record lacks the primary's clock",
                "SharedClockDiscardFloorTest.dropsDelayedAttemptAtPrimaryThatWasFrozenBeyondItsRequestId")
            .replaceSource(
                "core.state.requests.RequestTable",
                "session.lastClockMillis = call.clockMillis();",
                ""),
        new BrokenVariant(
                "Discard floor is not stored",
                "DiscardFloorTest.keepsDiscardFloorThroughRestartOfAllNodes")
            .replaceSource(
                "core.state.format.PartitionHeader",
                "discardFloor = CallOrigin.decode(reader);",
                "CallOrigin.decode(reader);"),
        new BrokenVariant(
                "Origin comes from a sample of any age",
                "DiscardFloorTest.retriesFirstWriteAfterLongIdleTimeWhoseConnectionFails")
            .replaceSource(
                "client.internal.link.NodeLink",
                "ready && (awaitingMap || needsFreshSample(call, nowNanos))",
                "false"),
        new BrokenVariant(
                "Refused call keeps its origin",
                "DiscardFloorTest.acceptsNewWriteOfClientThatWasFrozen")
            .replaceSource(DISPATCHER, "!call.mayTakeEffect() ||", "call.attemptCount == 0 ||"),
        new BrokenVariant(
                "A gateway dates a request from when it reads it",
                "IdempotentWriteTest.dropsAttemptThatWaitedInPausedGatewayBeyondItsRequestId")
            .replaceSource(
                "client.internal.call.ClientEngine",
                "call.idempotencyKey.deadlineNanos() - runtime.nanoTimeOffset()",
                "Long.MAX_VALUE"),
        new BrokenVariant("Upper estimate ignores slew", SLOW_CLOCK)
            .replaceSource(CLOCK, "elapsedNanos + getMaxErrorNanos(elapsedNanos)", "elapsedNanos"),
        new BrokenVariant("Upper estimate counts from the sample's arrival", SLOW_CLOCK)
            .replaceSource(
                CLOCK,
                "elapsedNanos = nowNanos - rangeSample.requestNanos",
                "elapsedNanos = nowNanos - rangeSample.receiveNanos"),
        new BrokenVariant(
                "Unslewed upper estimate counts from the sample's arrival",
                "ClientClockTest.neverUnderestimatesNodeClockWithAnUnslewedClock")
            .replaceSource(CLOCK, "getLowerBound(requestNanos)", "getLowerBound(nowNanos)"),
        new BrokenVariant(
                "Upper estimate is the sample",
                "ClientClockTest.readsNoStaleValueFromDeposedPrimaryThatWasFrozen")
            .replaceSource(
                CLOCK, "elapsedNanos = nowNanos - rangeSample.requestNanos", "elapsedNanos = 0"),
        new BrokenVariant(
                "Attempt deadline ignores slew",
                "ClientClockTest.appliesNoAttemptAfterTheTimeoutOfClientWithFastClock")
            .replaceSource(CLOCK, "elapsedNanos - getMaxErrorNanos(elapsedNanos)", "elapsedNanos"));
  }
}
