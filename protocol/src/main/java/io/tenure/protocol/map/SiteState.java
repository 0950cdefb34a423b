package io.tenure.protocol.map;

import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.util.List;

/**
 * This cluster's part in a pair of an active site and a standby. The rules S1 to S10 are in
 * docs/standby-protocol.md.
 *
 * @param term rises with every promotion. A standby has the term that it will serve in. The site's
 *     epochs, seal ids and map versions are above {@link #getFirstNumber}
 * @param sealId the id of the last seal, or of the last attempt of a forced promotion. It is in
 *     force only in the roles SEALING, RETIRED and PROMOTING. Every lower id is cancelled
 * @param ceilingIndex no index of the active site exceeds it (S3); 0 without another site
 * @param maxLeasePeriodMillis the longest period of a new lease
 * @param promotionIndex the index above which this term's records start, or 0 if the site was not
 *     promoted
 * @param forced whether that promotion was forced, so that it ends every earlier lease (S6)
 * @param grantsWithheld whether the old site may still grant locks (S6)
 * @param holdoffMillis how long a partition grants nothing after {@code grantsWithheld} has become
 *     false (S7)
 * @param peerEndpoints nodes of the other site
 * @param closureRound at a standby, its remainder by 4 is the phase of S2: 0 allows snapshots, 1
 *     ends them, 2 reads end positions, and 3 allows a promotion
 */
public record SiteState(
    SiteRole role,
    long term,
    long sealId,
    long ceilingIndex,
    long maxLeasePeriodMillis,
    long promotionIndex,
    boolean forced,
    boolean grantsWithheld,
    long holdoffMillis,
    List<Address> peerEndpoints,
    long closureRound) {
  /** The state of a cluster that has never had a standby. */
  public static final SiteState SINGLE =
      new SiteState(
          SiteRole.ACTIVE, 0, 0, 0, Limits.MAX_LEASE_MILLIS, 0, false, false, 0, List.of(), 0);

  private static final int TERM_SHIFT = 32;

  /** Returns the number above which the epochs, seal ids and map versions of {@code term} start. */
  public static long getFirstNumber(long term) {
    return term << TERM_SHIFT;
  }

  /** Returns the term of an epoch, a seal id or a map version. */
  public static long getTermOf(long number) {
    return number >>> TERM_SHIFT;
  }

  /** Returns whether the site's primaries append only the other site's records. */
  public boolean isStandby() {
    return role == SiteRole.STANDBY || role == SiteRole.PROMOTING;
  }

  /** Returns whether the other site serves the calls and readers, or is about to. */
  public boolean isPassive() {
    return role == SiteRole.RETIRED || isStandby();
  }

  /** Returns whether every partition must commit the seal record of {@link #sealId}. */
  public boolean isSealOrdered() {
    return role == SiteRole.SEALING || role == SiteRole.RETIRED;
  }

  /** Returns whether a partition must end its seal of {@code id}. A later id is not cancelled. */
  public boolean isSealCancelled(long id) {
    return id < sealId || (id == sealId && role == SiteRole.ACTIVE);
  }

  /** Returns whether this site has a standby, or is one. */
  public boolean isPaired() {
    return ceilingIndex > 0;
  }

  void encode(ByteWriter writer) {
    writer.writeEnum(role);
    writer.writeVarLong(term);
    writer.writeVarLong(sealId);
    writer.writeVarLong(ceilingIndex);
    writer.writeVarLong(maxLeasePeriodMillis);
    writer.writeVarLong(promotionIndex);
    writer.writeBoolean(forced);
    writer.writeBoolean(grantsWithheld);
    writer.writeVarLong(holdoffMillis);
    encodeAddresses(peerEndpoints, writer);
    writer.writeVarLong(closureRound);
  }

  static void encodeAddresses(List<Address> addresses, ByteWriter writer) {
    writer.writeList(addresses, (address, target) -> target.writeString(address.toString()));
  }

  static List<Address> decodeAddresses(ByteReader reader) {
    try {
      return reader.readList(source -> Address.parse(source.readString()));
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("a site's endpoint is invalid: " + exception.getMessage());
    }
  }

  static SiteState decode(ByteReader reader) {
    return new SiteState(
        reader.readEnum(SiteRole.values()),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong(),
        decodeAddresses(reader),
        reader.readVarLong());
  }
}
