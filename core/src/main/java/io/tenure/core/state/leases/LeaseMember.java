package io.tenure.core.state.leases;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.EntryMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A named row that ends with a lease. A lease links its members of each kind, newest first. */
abstract sealed class LeaseMember<M extends LeaseMember<M>> extends MetadataRow<M>
    permits Claim, Attachment {
  /** The key or the lock name. */
  public final byte[] name;

  public final Lease lease;
  @Nullable M older;
  @Nullable M newer;

  LeaseMember(byte[] name, int hash, Lease lease, MemoryAccount account) {
    super(hash, account);
    this.name = name;
    this.lease = lease;
  }

  static <M extends LeaseMember<M>> @Nullable M findMember(
      EntryMap<M> members, byte[] name, int hash) {
    M member = members.findFirst(hash);
    while (member != null && (member.hash != hash || !Arrays.equals(member.name, name))) {
      member = member.next;
    }
    return member;
  }

  /** Adds {@code member} to the list that starts at {@code newest}, and returns the new start. */
  static <M extends LeaseMember<M>> M linkMember(@Nullable M newest, M member) {
    member.older = newest;
    member.newer = null;
    if (newest != null) {
      newest.newer = member;
    }
    return member;
  }

  /**
   * Removes {@code member} from the list that starts at {@code newest}, and returns the new start.
   */
  static <M extends LeaseMember<M>> @Nullable M unlinkMember(@Nullable M newest, M member) {
    M older = member.older;
    M newer = member.newer;
    member.older = null;
    member.newer = null;
    if (older != null) {
      older.newer = newer;
    }
    if (newer == null) {
      return older;
    }
    newer.older = older;
    return newest;
  }

  /** Returns a copy of the list that starts at {@code newest}, oldest first. */
  static <M extends LeaseMember<M>> List<M> listMembers(@Nullable M newest) {
    if (newest == null || newest.older == null) {
      return newest == null ? List.of() : List.of(newest);
    }
    List<M> members = new ArrayList<>();
    for (M member = newest; member != null; member = member.older) {
      members.add(member);
    }
    return members.reversed();
  }
}
