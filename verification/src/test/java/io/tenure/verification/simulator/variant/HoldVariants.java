package io.tenure.verification.simulator.variant;

import java.util.List;

/** Defects of holds, waits and the ShedLock provider. */
final class HoldVariants {
  private HoldVariants() {}

  static List<BrokenVariant> listVariants() {
    return listShedLockVariants();
  }

  private static List<BrokenVariant> listShedLockVariants() {
    String seededRuns = "ShedLockTest.tellsNoTwoCallersThatTheyHoldTheLock";
    return List.of(
        new BrokenVariant("ShedLock returns a lock after a slow write", seededRuns)
            .replaceSource(
                "shedlock.Acquisition",
                "writeNanos <= Limits.discountSlew(allowanceNanos)",
                "true"),
        new BrokenVariant("ShedLock's failed extension shortens the lock", seededRuns)
            .replaceSource(
                "shedlock.TenureLockProvider",
                "Math.max(periodNanos, earlierNanos)",
                "periodNanos"),
        new BrokenVariant("ShedLock keeps the key of a failed call", seededRuns)
            .replaceSource(
                "shedlock.TenureLockProvider",
                "acquisition.releaseLock(runtime.getNanos())",
                "step"),
        new BrokenVariant(
                "ShedLock trusts its version after an unknown outcome",
                "ShedLockTest.unlocksAfterAnExtensionWithAnUnknownOutcome")
            .replaceSource("shedlock.LockKey", "written || !outcomeUnknown", "true"));
  }
}
