package io.tenure.server.raft;

import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The nonce and the latest report of each manager that this one has heard from. */
final class PeerReports {
  private static final int REPORT_TIMEOUT_TICKS = 10;

  /** A report that its sender created after this process started. */
  record MemberReport(GroupMember member, RaftProto.Report report) {}

  private static final class Peer {
    RaftProto.Nonce nonce = RaftProto.Nonce.getDefaultInstance();
    @Nullable MemberReport report;
    int idleTicks;
    boolean refusing;
  }

  private final Map<Address, Peer> peersByAddress = new LinkedHashMap<>();
  private RaftProto.Nonce localNonce;

  PeerReports(long processId) {
    localNonce = RaftProto.Nonce.newBuilder().setProcessId(processId).build();
  }

  RaftProto.Nonce getLocalNonce() {
    return localNonce;
  }

  RaftProto.Nonce getNonce(Address address) {
    Peer peer = peersByAddress.get(address);
    return peer == null ? RaftProto.Nonce.getDefaultInstance() : peer.nonce;
  }

  /**
   * Records a peer's nonce. If it is from a new process, raises the local generation and returns
   * true.
   */
  boolean recordNonce(Address address, RaftProto.Nonce nonce) {
    Peer peer = peersByAddress.computeIfAbsent(address, _ -> new Peer());
    boolean restarted = peer.nonce.getProcessId() != nonce.getProcessId();
    peer.nonce = nonce;
    peer.idleTicks = 0;
    peer.refusing = false;
    if (restarted) {
      peer.report = null;
      localNonce = localNonce.toBuilder().setGeneration(localNonce.getGeneration() + 1).build();
    }
    return restarted;
  }

  void recordReport(GroupMember member, RaftProto.Report report) {
    Objects.requireNonNull(peersByAddress.get(member.address())).report =
        new MemberReport(member, report);
  }

  /** Keeps the last report of the busy process {@code sender} from expiring, and returns it. */
  @Nullable MemberReport recordBusyHeartbeat(Member sender) {
    for (Peer peer : peersByAddress.values()) {
      if (BusyHeartbeats.createSender(peer.nonce.getProcessId()).equals(sender)) {
        peer.idleTicks = 0;
        return peer.report;
      }
    }
    return null;
  }

  void recordRefusal(Address address) {
    Peer peer = peersByAddress.get(address);
    if (peer != null) {
      peer.refusing = true;
    }
  }

  /** Returns whether the address has refused a connection since the peer's last message. */
  boolean isRefusing(Address address) {
    Peer peer = peersByAddress.get(address);
    return peer != null && peer.refusing;
  }

  /** Counts one tick, and removes the peers that reached the report timeout. */
  void expireReports() {
    peersByAddress.values().removeIf(peer -> ++peer.idleTicks > REPORT_TIMEOUT_TICKS);
  }

  List<MemberReport> getReports() {
    List<MemberReport> reports = new ArrayList<>();
    for (Peer peer : peersByAddress.values()) {
      if (peer.report != null) {
        reports.add(peer.report);
      }
    }
    return reports;
  }

  /** Returns 0 for a manager without a report. */
  int getMaxFeatureLevel(Address address) {
    Peer peer = peersByAddress.get(address);
    return peer == null || peer.report == null ? 0 : peer.report.report().getMaxFeatureLevel();
  }

  List<GroupMember> getMembersInPhase(RaftProto.Phase phase) {
    return getReports().stream()
        .filter(entry -> entry.report().getPhase() == phase)
        .map(MemberReport::member)
        .toList();
  }
}
