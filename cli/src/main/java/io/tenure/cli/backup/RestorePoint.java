package io.tenure.cli.backup;

import io.tenure.runtime.Sha256;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * The state of a backup at {@code time}. Each partition's log ends before its first later change,
 * so a transaction is included whole or not at all.
 *
 * @param includesLaterChanges whether the log is read to its end instead
 */
record RestorePoint(Chain chain, Instant time, boolean includesLaterChanges) {
  interface ChangeHandler {
    void handleChange(KeyChange change) throws InterruptedException;
  }

  static RestorePoint selectLatest(List<Chain> chains, boolean includesLaterChanges) {
    // Of equal elements, max returns the first.
    Chain chain =
        chains.reversed().stream().max(Comparator.comparing(Chain::getEndTime)).orElseThrow();
    Chain newest = chains.getLast();
    if (includesLaterChanges && !newest.equals(chain) && newest.coversTime(newest.getStartTime())) {
      throw new IllegalArgumentException(
          ("--all-changes is ambiguous: %s is complete up to a later time than %s, which replaced"
                  + " it and may have later changes; restore one of those directories")
              .formatted(chain.directory(), newest.directory()));
    }
    return new RestorePoint(chain, chain.getEndTime(), includesLaterChanges);
  }

  static RestorePoint selectTime(List<Chain> chains, Instant time) {
    if (chains.getFirst().checkpoint() == null) {
      throw new IllegalArgumentException(
          "--time needs a backup that was made with --continuous, and %s has no log"
              .formatted(chains.getFirst().directory()));
    }
    return chains.reversed().stream()
        .filter(chain -> chain.coversTime(time))
        .findFirst()
        .map(chain -> new RestorePoint(chain, time, /* includesLaterChanges= */ false))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--time is %s, but the backup covers only [%s]"
                        .formatted(
                            time,
                            chains.stream()
                                .filter(chain -> chain.coversTime(chain.getStartTime()))
                                .map(chain -> chain.getStartTime() + " to " + chain.getEndTime())
                                .collect(Collectors.joining(", ")))));
  }

  private long getLastMillis() {
    return includesLaterChanges ? Long.MAX_VALUE : time.toEpochMilli();
  }

  List<ChangeFile> listFiles() {
    return chain.listFiles(getLastMillis());
  }

  /** Returns what every run of one restore has in common. */
  byte[] computeHash() throws IOException {
    MessageDigest digest = Sha256.createDigest();
    digest.update(ChecksummedJson.toBytes(chain.manifest()));
    if (chain.checkpoint() != null) {
      digest.update(Long.toString(getLastMillis()).getBytes(StandardCharsets.UTF_8));
    }
    return digest.digest();
  }

  /**
   * Passes on one part of the snapshot, and then the log of that part's partitions.
   *
   * @param progress counts the part's and its partitions' entries, also those that are left out
   * @return the number of changes passed on
   */
  long readChanges(int partIndex, LongAdder progress, ChangeHandler handler)
      throws IOException, InterruptedException {
    List<ChangeFile> parts = chain.listParts();
    ChangeFile part = parts.get(partIndex);
    long snapshotAgeMillis = time.toEpochMilli() - chain.getStartTime().toEpochMilli();
    try (DataInputStream input = part.openChanges()) {
      for (long i = 0; i < part.content().changes(); i++) {
        KeyChange change = KeyChange.readChange(input, chain.manifest().formatVersion());
        if (change.key().equals(RestoreCommand.MARKER_KEY)) {
          throw new IllegalArgumentException(
              "backup %s has the key %s: it was taken during an incomplete restore, and lacks keys"
                  .formatted(chain.directory(), RestoreCommand.MARKER_KEY));
        }
        handler.handleChange(change.reduceTtl(snapshotAgeMillis));
        progress.increment();
      }
    }
    long changeCount = part.content().changes();
    long lastMillis = getLastMillis();
    BitSet endedPartitions = new BitSet();
    for (ChangeFile segment : chain.listSegments(lastMillis)) {
      try (DataInputStream input = segment.openChanges()) {
        for (long i = 0; i < segment.content().changes(); i++) {
          TimedChange entry = TimedChange.readChange(input);
          if (SnapshotWriter.getPartIndex(entry.partition(), parts.size()) != partIndex) {
            continue;
          }
          if (entry.timeMillis() > lastMillis) {
            endedPartitions.set(entry.partition());
          }
          if (!endedPartitions.get(entry.partition())) {
            handler.handleChange(
                entry.change().reduceTtl(time.toEpochMilli() - entry.timeMillis()));
            changeCount++;
          }
          progress.increment();
        }
      }
    }
    return changeCount;
  }
}
