package io.tenure.server.raft;

import static io.tenure.server.raft.LogCodec.MODELS;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.tenure.runtime.Invariants;
import io.tenure.server.raft.RaftProto.StoreRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One member's identity, term, snapshot and log. Changes are buffered until {@link #flush}, which
 * must precede every message that reveals them. A complete snapshot rewrites the file, which
 * compacts the log.
 */
final class DurableRaftStore implements RaftStore {
  private final RaftLogFile file;
  private final RaftProto.StoreBatch.Builder unflushedRecords = RaftProto.StoreBatch.newBuilder();
  private final NavigableMap<Long, RaftProto.Entry> entriesByIndex = new TreeMap<>();
  private final NavigableMap<Long, Map<Integer, RaftProto.Chunk>> incompleteSnapshots =
      new TreeMap<>();
  private List<RaftProto.Chunk> snapshot = List.of();
  private RaftProto.Identity identity = RaftProto.Identity.getDefaultInstance();
  private RaftProto.TermState termState = RaftProto.TermState.getDefaultInstance();
  private RaftProto.Position committedPosition = RaftProto.Position.getDefaultInstance();
  private boolean committedPositionChanged;
  private Runnable beforeSync = () -> {};
  private boolean rewriteNeeded;
  private @Nullable IOException flushFailure;

  private DurableRaftStore(RaftLogFile file) {
    this.file = file;
  }

  static DurableRaftStore create(RaftLogFile file, RaftProto.Identity identity) {
    DurableRaftStore store = new DurableRaftStore(file);
    store.identity = identity;
    store.rewriteNeeded = true;
    store.flush();
    return store;
  }

  /** Returns null if {@code file} is absent or damaged. */
  static @Nullable DurableRaftStore recover(RaftLogFile file) throws IOException {
    return replayBatches(file, file.recoverBatches(), /* rewriteNeeded= */ false);
  }

  /** Like {@link #recover}, but changes no file before the first {@link #flush}. */
  static @Nullable DurableRaftStore read(RaftLogFile file) throws IOException {
    return replayBatches(file, file.readBatches(), /* rewriteNeeded= */ true);
  }

  private static @Nullable DurableRaftStore replayBatches(
      RaftLogFile file, List<byte[]> batches, boolean rewriteNeeded) throws IOException {
    DurableRaftStore store = new DurableRaftStore(file);
    for (byte[] batch : batches) {
      RaftProto.StoreBatch.parseFrom(batch).getRecordsList().forEach(store::applyRecord);
    }
    store.rewriteNeeded = rewriteNeeded;
    return batches.isEmpty() ? null : store;
  }

  void setBeforeSync(Runnable beforeSync) {
    this.beforeSync = beforeSync;
  }

  RaftProto.Identity getIdentity() {
    return identity;
  }

  void activateIdentity() {
    addRecord(StoreRecord.newBuilder().setIdentity(identity.toBuilder().setActive(true)));
    flush();
  }

  /** Durably records that a manager at another address has replaced this one. */
  void markReplaced() {
    addRecord(StoreRecord.newBuilder().setIdentity(identity.toBuilder().setReplaced(true)));
    flush();
  }

  int getTerm() {
    return termState.getTerm();
  }

  /** Advances to {@code term} unless the stored term is at least as high. */
  void raiseTerm(int term) {
    if (term > getTerm()) {
      addRecord(
          StoreRecord.newBuilder().setTermState(RaftProto.TermState.newBuilder().setTerm(term)));
    }
  }

  /** Rules out a new vote in any term up to {@code term}, which {@code leader} won. */
  void recordElection(int term, RaftProto.Member leader) {
    raiseTerm(term);
    if (term == getTerm() && !termState.hasVotedFor()) {
      addRecord(StoreRecord.newBuilder().setTermState(termState.toBuilder().setVotedFor(leader)));
    }
  }

  /**
   * Records that the entries up to {@code index} are committed. That causes a sync of its own only
   * if they include a membership change.
   */
  void recordCommit(long index) {
    long previousIndex = committedPosition.getIndex();
    RaftProto.Entry entry = index > previousIndex ? entriesByIndex.get(index) : null;
    if (entry == null) {
      return;
    }
    committedPosition = entry.getPosition();
    committedPositionChanged = true;
    if (entriesByIndex.subMap(previousIndex, false, index, true).values().stream()
        .anyMatch(committed -> committed.getOperation().hasMembershipChange())) {
      saveCommittedPosition();
    }
  }

  /** Makes the next {@link #flush} store the committed position. */
  private void saveCommittedPosition() {
    if (committedPositionChanged) {
      committedPositionChanged = false;
      addRecord(StoreRecord.newBuilder().setCommittedPosition(committedPosition));
    }
  }

  RaftProto.Position getCommittedPosition() {
    return committedPosition;
  }

  /** Returns the position of the entry at {@code index}, or of the snapshot that covers it. */
  RaftProto.Position getPosition(long index) {
    RaftProto.Entry entry = entriesByIndex.get(index);
    if (entry != null) {
      return entry.getPosition();
    }
    return snapshot.isEmpty()
        ? RaftProto.Position.getDefaultInstance()
        : snapshot.getFirst().getPosition();
  }

  List<RaftProto.Chunk> getSnapshot() {
    return snapshot;
  }

  /** Returns the entries after the snapshot. */
  List<RaftProto.Entry> getEntries() {
    return List.copyOf(entriesByIndex.values());
  }

  RaftProto.Position getLastPosition() {
    if (!entriesByIndex.isEmpty()) {
      return entriesByIndex.lastEntry().getValue().getPosition();
    }
    return snapshot.isEmpty()
        ? RaftProto.Position.getDefaultInstance()
        : snapshot.getFirst().getPosition();
  }

  /** Returns the last membership and, if that may be uncommitted, the one before it. */
  List<RaftProto.Membership> getLastMemberships() {
    List<RaftProto.Membership> memberships = new ArrayList<>(2);
    for (RaftProto.Entry entry : entriesByIndex.descendingMap().values()) {
      if (entry.getOperation().hasMembershipChange()) {
        memberships.add(entry.getOperation().getMembershipChange().getResult());
        if (memberships.size() == 2
            || entry.getPosition().getIndex() <= committedPosition.getIndex()) {
          return memberships;
        }
      }
    }
    memberships.add(
        snapshot.isEmpty() ? getInitialMembership() : snapshot.getFirst().getMembership());
    return memberships;
  }

  /**
   * Halts if a log with an entry at {@code position} cannot hold this member's committed entries.
   * This store may be their last copy, which that leader would overwrite or have deleted.
   */
  void checkLeaderPosition(GroupMember sender, RaftProto.Position position) {
    if ((position.getIndex() <= committedPosition.getIndex()
            && position.getTerm() > committedPosition.getTerm())
        || (position.getIndex() >= committedPosition.getIndex()
            && position.getTerm() < committedPosition.getTerm())) {
      saveCommittedPosition();
      flush();
      Invariants.checkInvariant(
          false,
          "the other managers have lost committed entries (R17): leader %s has term %d at log index"
              + " %d, but this manager has committed term %d at index %d. Keep this manager's data"
              + " directory, and follow 'Managers lost committed entries' in docs/runbook.md",
          sender,
          position.getTerm(),
          position.getIndex(),
          committedPosition.getTerm(),
          committedPosition.getIndex());
    }
  }

  RestoredRaftState toRestoredState() {
    SnapshotEntry snapshotEntry = null;
    if (!snapshot.isEmpty()) {
      List<SnapshotChunk> chunks = snapshot.stream().map(LogCodec::decodeChunk).toList();
      SnapshotChunk first = chunks.getFirst();
      snapshotEntry =
          MODELS
              .createSnapshotEntryBuilder()
              .setTerm(first.getTerm())
              .setIndex(first.getIndex())
              .setGroupMembersView(first.getGroupMembersView())
              .setSnapshotChunks(chunks)
              .build();
    }
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(GroupMember.decode(identity.getMember()))
            .setVoting(
                getLastMemberships().getFirst().getVotersList().contains(identity.getMember()))
            .build(),
        LogCodec.decodeMembership(getInitialMembership()),
        MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(getTerm())
            .setVotedFor(
                termState.hasVotedFor() ? GroupMember.decode(termState.getVotedFor()) : null)
            .build(),
        snapshotEntry,
        entriesByIndex.values().stream().map(LogCodec::decodeEntry).toList());
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    // The identity holds the endpoint, and the last membership tells whether it votes.
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // The identity holds the initial members.
  }

  /**
   * Leaves the flush to the next outgoing message, so that a new term and its vote share one sync.
   */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    var encoded = RaftProto.TermState.newBuilder().setTerm(state.getTerm());
    if (state.getVotedFor() != null) {
      encoded.setVotedFor(GroupMember.encode(state.getVotedFor()));
    }
    addRecord(StoreRecord.newBuilder().setTermState(encoded));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(
        entry -> addRecord(StoreRecord.newBuilder().setEntry(LogCodec.encodeEntry(entry))));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    addChunk(LogCodec.encodeChunk(chunk));
  }

  @Override
  public void truncateLogEntriesFrom(long logIndexInclusive) {
    addRecord(StoreRecord.newBuilder().setTruncateFromIndex(logIndexInclusive));
  }

  @Override
  public void truncateLogEntriesUntil(long logIndexInclusive) {
    // The snapshot's last chunk has removed these entries.
  }

  @Override
  public void deleteSnapshotChunks(long logIndex, int snapshotChunkCount) {
    incompleteSnapshots.remove(logIndex);
  }

  /**
   * Makes all changes durable. After one failure every call fails, because a repeated sync can
   * succeed without the data.
   */
  @Override
  public void flush() {
    try {
      if (flushFailure != null) {
        throw flushFailure;
      } else if (rewriteNeeded) {
        beforeSync.run();
        file.replaceContent(
            UUID.fromString(identity.getDefinition().getClusterId()), encodeWholeState());
      } else if (unflushedRecords.getRecordsCount() > 0) {
        saveCommittedPosition();
        beforeSync.run();
        file.appendBatch(unflushedRecords.build().toByteArray());
      }
    } catch (IOException e) {
      flushFailure = e;
      throw new UncheckedIOException(
          "cannot write %s: %s".formatted(RaftLogFile.NAME, e.getMessage()), e);
    }
    rewriteNeeded = false;
    unflushedRecords.clear();
  }

  private byte[] encodeWholeState() {
    var batch =
        RaftProto.StoreBatch.newBuilder()
            .addRecords(StoreRecord.newBuilder().setIdentity(identity))
            .addRecords(StoreRecord.newBuilder().setTermState(termState))
            .addRecords(StoreRecord.newBuilder().setCommittedPosition(committedPosition));
    snapshot.forEach(chunk -> batch.addRecords(StoreRecord.newBuilder().setChunk(chunk)));
    entriesByIndex
        .values()
        .forEach(entry -> batch.addRecords(StoreRecord.newBuilder().setEntry(entry)));
    return batch.build().toByteArray();
  }

  private RaftProto.Membership getInitialMembership() {
    List<RaftProto.Member> members = identity.getDefinition().getInitialMembersList();
    return RaftProto.Membership.newBuilder().addAllMembers(members).addAllVoters(members).build();
  }

  private void addRecord(StoreRecord.Builder builder) {
    StoreRecord record = builder.build();
    applyRecord(record);
    unflushedRecords.addRecords(record);
  }

  private void applyRecord(StoreRecord record) {
    switch (record.getKindCase()) {
      case IDENTITY -> identity = record.getIdentity();
      case TERM_STATE -> termState = record.getTermState();
      case ENTRY ->
          entriesByIndex.put(record.getEntry().getPosition().getIndex(), record.getEntry());
      case TRUNCATE_FROM_INDEX ->
          entriesByIndex.tailMap(record.getTruncateFromIndex(), true).clear();
      case CHUNK -> addChunk(record.getChunk());
      case COMMITTED_POSITION -> committedPosition = record.getCommittedPosition();
      case KIND_NOT_SET ->
          throw new IllegalStateException(RaftLogFile.NAME + " has a record of unknown kind");
    }
  }

  private void addChunk(RaftProto.Chunk chunk) {
    long snapshotIndex = chunk.getPosition().getIndex();
    Map<Integer, RaftProto.Chunk> chunksByIndex =
        incompleteSnapshots.computeIfAbsent(snapshotIndex, _ -> new TreeMap<>());
    chunksByIndex.put(chunk.getChunkIndex(), chunk);
    if (chunksByIndex.size() < chunk.getChunkCount()) {
      return;
    }
    snapshot = List.copyOf(chunksByIndex.values());
    incompleteSnapshots.headMap(snapshotIndex, true).clear();
    if (snapshotIndex > committedPosition.getIndex()) {
      committedPosition = chunk.getPosition();
    }
    // MicroRaft truncates a conflicting log only after it has flushed the snapshot. A crash between
    // the two must not restore both.
    RaftProto.Entry lastCoveredEntry = entriesByIndex.get(snapshotIndex);
    boolean logMatches =
        lastCoveredEntry != null && lastCoveredEntry.getPosition().equals(chunk.getPosition());
    entriesByIndex.headMap(logMatches ? snapshotIndex : Long.MAX_VALUE, true).clear();
    rewriteNeeded = true;
  }
}
