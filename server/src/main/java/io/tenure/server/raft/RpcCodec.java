package io.tenure.server.raft;

import static io.tenure.server.raft.LogCodec.MODELS;
import static io.tenure.server.raft.LogCodec.encodePosition;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.tenure.runtime.Connection;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/** Converts MicroRaft's messages to and from protobuf. */
final class RpcCodec {
  static final String GROUP_ID = "managers";

  /**
   * An append ends with the entry that reaches this size; the leader sends the rest after the
   * acknowledgement.
   */
  private static final int APPEND_TARGET_BYTES = 512 << 10;

  /** Leaves room in a frame for one more command, and for the envelope. */
  private static final int APPEND_MAX_BYTES =
      Connection.MAX_FRAME_BYTES - RaftManager.MAX_COMMAND_BYTES - APPEND_TARGET_BYTES;

  private RpcCodec() {}

  /**
   * Encodes {@code message} for a receiver that votes once its log has reached {@code
   * promotionIndex}.
   */
  static RaftProto.Rpc encode(RaftMessage message, long promotionIndex) {
    var rpc = RaftProto.Rpc.newBuilder().setTerm(message.getTerm());
    switch (message) {
      case AppendEntriesRequest request ->
          rpc.setAppend(encodeAppend(request, promotionIndex))
              .setQuerySequence(request.getQuerySequenceNumber())
              .setFlowControlSequence(request.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse response ->
          rpc.setAppendedIndex(response.getLastLogIndex())
              .setQuerySequence(response.getQuerySequenceNumber())
              .setFlowControlSequence(response.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse response ->
          rpc.setRejectedNextIndex(response.getExpectedNextIndex())
              .setQuerySequence(response.getQuerySequenceNumber())
              .setFlowControlSequence(response.getFlowControlSequenceNumber());
      case InstallSnapshotRequest request ->
          rpc.setSnapshotOffer(encodeSnapshotOffer(request))
              .setQuerySequence(request.getQuerySequenceNumber())
              .setFlowControlSequence(request.getFlowControlSequenceNumber());
      case InstallSnapshotResponse response ->
          rpc.setChunkRequest(
                  RaftProto.ChunkRequest.newBuilder()
                      .setSnapshotIndex(response.getSnapshotIndex())
                      .setChunkIndex(response.getRequestedSnapshotChunkIndex()))
              .setQuerySequence(response.getQuerySequenceNumber())
              .setFlowControlSequence(response.getFlowControlSequenceNumber());
      case PreVoteRequest request ->
          rpc.setPreVoteRequest(
              encodePosition(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response -> rpc.setPreVoteGranted(response.isGranted());
      case VoteRequest request ->
          rpc.setVoteRequest(
              RaftProto.Candidacy.newBuilder()
                  .setLastPosition(
                      encodePosition(request.getLastLogTerm(), request.getLastLogIndex()))
                  .setSticky(request.isSticky()));
      case VoteResponse response -> rpc.setVoteGranted(response.isGranted());
      case TriggerLeaderElectionRequest request ->
          rpc.setElectionTrigger(
              encodePosition(request.getLastLogTerm(), request.getLastLogIndex()));
      default -> throw new IllegalArgumentException("message has unknown " + message.getClass());
    }
    return rpc.build();
  }

  static RaftMessage decode(GroupMember sender, RaftProto.Rpc rpc) {
    int term = rpc.getTerm();
    return switch (rpc.getKindCase()) {
      case APPEND ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(rpc.getAppend().getPreviousPosition().getTerm())
              .setPreviousLogIndex(rpc.getAppend().getPreviousPosition().getIndex())
              .setCommitIndex(rpc.getAppend().getCommitIndex())
              .setLogEntries(
                  rpc.getAppend().getEntriesList().stream().map(LogCodec::decodeEntry).toList())
              .setQuerySequenceNumber(rpc.getQuerySequence())
              .setFlowControlSequenceNumber(rpc.getFlowControlSequence())
              .build();
      case APPENDED_INDEX ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(rpc.getAppendedIndex())
              .setQuerySequenceNumber(rpc.getQuerySequence())
              .setFlowControlSequenceNumber(rpc.getFlowControlSequence())
              .build();
      case REJECTED_NEXT_INDEX ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(rpc.getRejectedNextIndex())
              .setQuerySequenceNumber(rpc.getQuerySequence())
              .setFlowControlSequenceNumber(rpc.getFlowControlSequence())
              .build();
      case SNAPSHOT_OFFER -> decodeSnapshotOffer(sender, rpc);
      case CHUNK_REQUEST ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(rpc.getChunkRequest().getSnapshotIndex())
              .setRequestedSnapshotChunkIndex(rpc.getChunkRequest().getChunkIndex())
              .setQuerySequenceNumber(rpc.getQuerySequence())
              .setFlowControlSequenceNumber(rpc.getFlowControlSequence())
              .build();
      case PRE_VOTE_REQUEST ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(rpc.getPreVoteRequest().getTerm())
              .setLastLogIndex(rpc.getPreVoteRequest().getIndex())
              .build();
      case PRE_VOTE_GRANTED ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(rpc.getPreVoteGranted())
              .build();
      case VOTE_REQUEST ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(rpc.getVoteRequest().getLastPosition().getTerm())
              .setLastLogIndex(rpc.getVoteRequest().getLastPosition().getIndex())
              .setSticky(rpc.getVoteRequest().getSticky())
              .build();
      case VOTE_GRANTED ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(rpc.getVoteGranted())
              .build();
      case ELECTION_TRIGGER ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(rpc.getElectionTrigger().getTerm())
              .setLastLogIndex(rpc.getElectionTrigger().getIndex())
              .build();
      case KIND_NOT_SET ->
          throw new MalformedDataException("Raft message from %s has no kind".formatted(sender));
    };
  }

  /**
   * A learner cannot be elected, so its log must never be the newest in a cold start. An append
   * therefore ends at a committed entry, or includes the receiver's promotion.
   */
  private static RaftProto.Append encodeAppend(AppendEntriesRequest request, long promotionIndex) {
    var append =
        RaftProto.Append.newBuilder()
            .setPreviousPosition(
                encodePosition(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
            .setCommitIndex(request.getCommitIndex());
    int byteCount = 0;
    List<RaftProto.Entry> withheldEntries = new ArrayList<>();
    for (LogEntry entry : request.getLogEntries()) {
      boolean canEndAppend =
          entry.getIndex() <= request.getCommitIndex() || entry.getIndex() >= promotionIndex;
      if (byteCount >= (withheldEntries.isEmpty() ? APPEND_TARGET_BYTES : APPEND_MAX_BYTES)) {
        break;
      }
      withheldEntries.add(LogCodec.encodeEntry(entry));
      byteCount += withheldEntries.getLast().getSerializedSize();
      if (canEndAppend) {
        append.addAllEntries(withheldEntries);
        withheldEntries.clear();
      }
    }
    return append.build();
  }

  private static RaftProto.SnapshotOffer encodeSnapshotOffer(InstallSnapshotRequest request) {
    var offer =
        RaftProto.SnapshotOffer.newBuilder()
            .setSenderLeader(request.isSenderLeader())
            .addAllSources(GroupMember.encodeAll(request.getSnapshottedMembers()));
    SnapshotChunk chunk = request.getSnapshotChunk();
    if (chunk != null) {
      offer.setChunk(LogCodec.encodeChunk(chunk));
    } else {
      offer
          .getChunkBuilder()
          .setPosition(encodePosition(request.getSnapshotTerm(), request.getSnapshotIndex()))
          .setChunkCount(request.getTotalSnapshotChunkCount())
          .setMembership(LogCodec.encodeMembership(request.getGroupMembersView()));
    }
    return offer.build();
  }

  private static RaftMessage decodeSnapshotOffer(GroupMember sender, RaftProto.Rpc rpc) {
    RaftProto.SnapshotOffer offer = rpc.getSnapshotOffer();
    RaftProto.Chunk chunk = offer.getChunk();
    return MODELS
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(rpc.getTerm())
        .setSenderLeader(offer.getSenderLeader())
        .setSnapshotTerm(chunk.getPosition().getTerm())
        .setSnapshotIndex(chunk.getPosition().getIndex())
        .setTotalSnapshotChunkCount(chunk.getChunkCount())
        .setSnapshotChunk(chunk.hasContent() ? LogCodec.decodeChunk(chunk) : null)
        .setSnapshottedMembers(GroupMember.decodeAll(offer.getSourcesList()))
        .setGroupMembersView(LogCodec.decodeMembership(chunk.getMembership()))
        .setQuerySequenceNumber(rpc.getQuerySequence())
        .setFlowControlSequenceNumber(rpc.getFlowControlSequence())
        .build();
  }
}
