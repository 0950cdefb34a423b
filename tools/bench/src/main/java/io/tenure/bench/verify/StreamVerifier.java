package io.tenure.bench.verify;

import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.verify.Findings.Check;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.bench.workload.ValueFormat;
import io.tenure.history.FeedHashChains;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks and summarizes the changes of one run that one reader receives. Not thread-safe. */
public final class StreamVerifier {
  private final int readerId;
  private final RunNamespace namespace;
  private final Findings findings;
  private final FeedHashChains chains;
  private final WriteDigest writes;
  private final Map<String, Long> heldTokens;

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
      Map<String, Long> heldTokens) {
    this.readerId = readerId;
    this.namespace = namespace;
    this.findings = findings;
    this.chains = chains;
    this.writes = writes;
    this.heldTokens = heldTokens;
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
      case LOCK_GRANT -> {
        writes.addGrant(key, index);
        if (heldTokens.put(key, index) != null) {
          findings.addViolation(
              Check.TWO_HOLDERS,
              "reader %d: lock %s was granted token %d before the feed ended its previous grant"
                  .formatted(readerId, key, index));
        }
      }
      case LOCK_REPLACEMENT -> {
        Long oldToken = heldTokens.put(key, index);
        if (oldToken != null) {
          writes.removeGrant(key, oldToken);
        }
        writes.addGrant(key, index);
      }
      case LOCK_END -> heldTokens.remove(key);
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
        readerId, namespace, findings, chains.copy(), writes.copy(), new HashMap<>(heldTokens));
  }

  public StreamSummary createSummary(String cursor) {
    return new StreamSummary(List.of(readerId), chains.toDigests(0), writes.copy(), cursor);
  }
}
