package io.tenure.core.state.serving;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.JobRow;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A range of a queue's stored jobs, which a scan thread reads and the event loop then uses. */
final class JobPage {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_ORPHANS = 512;

  private static final class StoredJob {
    final Key key;
    final long writeId;
    boolean due;
    boolean delayed;
    long delayEndMicros;

    StoredJob(Key key, long writeId) {
      this.key = key;
      this.writeId = writeId;
    }
  }

  /** The keys of each {@link JobRow} in the range whose job is absent. */
  final List<Key> orphanKeys = new ArrayList<>();

  /** Where the next page starts, or null after the last. */
  @Nullable Key nextKey;

  long byteCount;

  private final Keyspace keyspace;
  private final Key prefix;
  private final Key firstKey;
  private final List<StoredJob> jobs = new ArrayList<>();
  private int jobIndex;

  JobPage(Keyspace keyspace, Key prefix, Key firstKey) {
    this.keyspace = keyspace;
    this.prefix = prefix;
    this.firstKey = firstKey;
  }

  /**
   * Reads up to {@code maxJobCount} jobs. Those that were due at {@code appliedTimeMicros}, which
   * no later primary returns, are not ready, and their expiry is left to the sweeper.
   */
  JobPage readJobs(StateStore.View view, int maxJobCount, long appliedTimeMicros)
      throws IOException {
    view.scanRows(
        createStoreKey(firstKey.bytes),
        Keyspace.getPrefixEnd(createStoreKey(prefix.bytes)),
        (storeKey, value) -> {
          Key key = copyKey(storeKey, 0);
          if (jobs.size() == maxJobCount || byteCount >= MAX_PAGE_BYTES) {
            nextKey = key;
            return false;
          }
          byteCount += storeKey.length + value.length;
          Row row = Row.decode(value);
          jobs.add(new StoredJob(key, JobStates.getWriteId(keyspace.partition(), row)));
          jobs.getLast().due = row.isTtlExpired(appliedTimeMicros);
          return true;
        });
    for (JobRow kind : JobRow.values()) {
      joinRows(view, kind);
    }
    return this;
  }

  /** Returns the keys that are claimable unless they are locked. */
  List<Key> listReadyKeys() {
    return jobs.stream()
        .filter(
            job -> !job.due && !job.delayed && (nextKey == null || job.key.compareTo(nextKey) < 0))
        .map(job -> job.key)
        .toList();
  }

  long countDelayedJobs() {
    return jobs.stream().filter(job -> job.delayed).count();
  }

  /** Passes each delayed job and the end of its delay to {@code visitor}. */
  void visitDelayedJobs(ObjLongConsumer<Key> visitor) {
    jobs.stream()
        .filter(job -> job.delayed)
        .forEach(job -> visitor.accept(job.key, job.delayEndMicros));
  }

  /** Merges the rows of {@code kind} with the jobs. Many orphans end the page early. */
  private void joinRows(StateStore.View view, JobRow kind) throws IOException {
    byte[] fromKey = createStoreKey(kind.createKey(firstKey.bytes));
    byte[] toKey =
        nextKey == null
            ? Keyspace.getPrefixEnd(createStoreKey(kind.createKey(prefix.bytes)))
            : createStoreKey(kind.createKey(nextKey.bytes));
    int orphanLimit = orphanKeys.size() + MAX_ORPHANS;
    jobIndex = 0;
    view.scanRows(
        fromKey,
        toKey,
        (storeKey, value) -> {
          Key key = copyKey(storeKey, JobRow.PREFIX_BYTES);
          if (orphanKeys.size() == orphanLimit) {
            nextKey = key;
            return false;
          }
          byteCount += storeKey.length + value.length;
          StoredJob job = findJob(key);
          if (job == null) {
            orphanKeys.add(copyKey(storeKey, 0));
          } else if (kind == JobRow.DELAY) {
            Row delay = Row.decode(value);
            job.delayed = JobStates.decodeNumber(delay, job.writeId) != 0;
            job.delayEndMicros = delay.deadlineMicros();
          }
          return true;
        });
  }

  /** The keys of successive calls ascend. */
  private @Nullable StoredJob findJob(Key key) {
    while (jobIndex < jobs.size() && jobs.get(jobIndex).key.compareTo(key) < 0) {
      jobIndex++;
    }
    return jobIndex < jobs.size() && jobs.get(jobIndex).key.equals(key) ? jobs.get(jobIndex) : null;
  }

  private byte[] createStoreKey(byte[] key) {
    return keyspace.createKey(Keyspace.KEYS, key);
  }

  private static Key copyKey(byte[] storeKey, int skippedBytes) {
    return new Key(
        Arrays.copyOfRange(storeKey, Keyspace.SUFFIX_OFFSET + skippedBytes, storeKey.length));
  }
}
