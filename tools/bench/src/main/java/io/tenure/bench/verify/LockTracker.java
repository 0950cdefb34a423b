package io.tenure.bench.verify;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.verify.Findings.Check;
import org.jspecify.annotations.Nullable;

/** Checks exclusion and rising tokens among this process's holders of one lock. Thread-safe. */
public final class LockTracker {
  private final String name;
  private final Findings findings;
  private long highestToken;
  private @Nullable HeldLock holder;

  public LockTracker(String name, Findings findings) {
    this.name = name;
    this.findings = findings;
  }

  public String getName() {
    return name;
  }

  public synchronized long getHighestToken() {
    return highestToken;
  }

  /** Checks a grant before its holder uses it. */
  public synchronized void checkGrant(HeldLock grant) {
    // A grant that expired before this thread ran may rightly have a successor already.
    if (grant.isHeld()) {
      if (holder != null && holder.isHeld()) {
        findings.addViolation(
            Check.TWO_HOLDERS,
            "lock %s is held with tokens %d and %d at once"
                .formatted(name, holder.getToken(), grant.getToken()));
      }
      if (grant.getToken() <= highestToken) {
        findings.addViolation(
            Check.TOKEN_ORDER,
            "lock %s was granted token %d after token %d"
                .formatted(name, grant.getToken(), highestToken));
      }
      holder = grant;
    }
    highestToken = Math.max(highestToken, grant.getToken());
  }

  /** Call this before sending the release. */
  public synchronized void recordRelease(HeldLock grant) {
    if (grant.equals(holder)) {
      holder = null;
    }
  }
}
