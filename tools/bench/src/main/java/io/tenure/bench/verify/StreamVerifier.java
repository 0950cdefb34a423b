package io.tenure.bench.verify;

import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.verify.Findings.Check;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.bench.workload.ValueFormat;
import io.tenure.history.FeedHashChains;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks and summarizes the changes of one run that one reader receives. Not thread-safe. */
public final class StreamVerifier {
  private record Grant(long token, boolean queued) {}

  private final int readerId;
  private final RunNamespace namespace;
  private final Findings findings;
  private final FeedHashChains chains;
  private final WriteDigest writes;
  private final Map<String, Grant> heldGrants;

  public StreamVerifier(int readerId, RunNamespace namespace, Findings findings) {
    this(
        readerId,
        namespace,
        findings,
        new FeedHashChains(),
        WriteDigest.createEmpty(),
        new HashMap<>());
  }

  private StreamVerifier(
      int readerId,
      RunNamespace namespace,
      Findings findings,
      FeedHashChains chains,
      WriteDigest writes,
      Map<String, Grant> heldGrants) {
    this.readerId = readerId;
    this.namespace = namespace;
    this.findings = findings;
    this.chains = chains;
    this.writes = writes;
    this.heldGrants = heldGrants;
  }

  /** Returns whether the change is intact and belongs to the run. */
  public boolean checkChange(
      int partition, long index, ChangeStream.Kind kind, String key, byte[] value) {
    boolean isKeyChange = kind == ChangeStream.Kind.PUT || kind == ChangeStream.Kind.DELETE;
    if (!(isKeyChange ? namespace.isDataKey(key) : namespace.ownsLock(key))) {
      return false;
    }
    long content = kind.name().hashCode();
    switch (kind) {
      case PUT -> {
        if (!ValueFormat.isIntact(key, value)) {
          findings.addViolation(
              Check.CORRUPT_VALUE,
              "reader %d: key %s at version %d has a wrong checksum"
                  .formatted(readerId, key, index));
          return false;
        }
        content = ValueFormat.getWriteId(value);
        if (!namespace.ownsWrite(content)) {
          return false;
        }
        writes.addPut(content, index);
      }
      case DELETE -> writes.addDelete(key, index);
      case LOCK_GRANT, LOCK_QUEUED_GRANT -> {
        if (startGrant(key, new Grant(index, kind == ChangeStream.Kind.LOCK_QUEUED_GRANT))
            != null) {
          findings.addViolation(
              Check.TWO_HOLDERS,
              "reader %d: lock %s was granted token %d before the feed ended its previous grant"
                  .formatted(readerId, key, index));
        }
      }
      case LOCK_REPLACEMENT -> {
        Grant replaced = startGrant(key, new Grant(index, true));
        if (replaced != null) {
          countGrant(key, replaced, -1);
        }
      }
      case LOCK_RELEASE -> heldGrants.remove(key);
      case LOCK_EXPIRY -> {
        Grant expired = heldGrants.remove(key);
        if (expired != null && expired.queued) {
          writes.addQueuedReleases(key, -1);
        }
      }
    }
    if (index < chains.getLastIndex(partition)) {
      findings.addViolation(
          Check.FEED_ORDER,
          "reader %d: partition %d delivered index %d after index %d"
              .formatted(readerId, partition, index, chains.getLastIndex(partition)));
    }
    chains.addChange(partition, index, content * 31 + key.hashCode());
    return true;
  }

  /** Returns the state to save together with a cursor. */
  public StreamVerifier copy() {
    return new StreamVerifier(
        readerId, namespace, findings, chains.copy(), writes.copy(), new HashMap<>(heldGrants));
  }

  public StreamSummary createSummary(String cursor) {
    return new StreamSummary(List.of(readerId), chains.toDigests(0), writes.copy(), cursor);
  }

  /** Returns the grant that the feed had not ended, or null. */
  private @Nullable Grant startGrant(String lock, Grant grant) {
    countGrant(lock, grant, 1);
    return heldGrants.put(lock, grant);
  }

  /** A grant from the queue counts as released until it expires. */
  private void countGrant(String lock, Grant grant, int count) {
    writes.addGrants(lock, grant.token, grant.queued, count);
    writes.addQueuedReleases(lock, grant.queued ? count : 0);
  }
}
