package io.tenure.protocol.map;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import java.util.Objects;

/**
 * The part of the map that concerns the whole cluster.
 *
 * @param featureLevel gates the effects, stored formats and operations that later releases add. A
 *     process stops rather than run at a level above {@link #MAX_FEATURE_LEVEL}
 * @param restoreId 0 while the cluster serves applications. Otherwise only the connections that
 *     name this id are served. It rises with each run of a restore, which fences the earlier runs
 */
public record ClusterMode(int featureLevel, long restoreId, SiteState site) {
  private static final int SITE_TAG = 95;

  /** The level of a new cluster. */
  public static final int MAX_FEATURE_LEVEL = 3;

  /**
   * The level of release 0.2.0, which a cluster reaches by itself. It stays there, so that a server
   * can return to that release, until the operator finalizes the upgrade.
   */
  public static final int PREVIOUS_FEATURE_LEVEL = 2;

  public static final ClusterMode SERVING = new ClusterMode(0, 0);

  /** From this level on, a stored result can hold the values of increments. */
  public static final int INCREMENT_LEVEL = 2;

  public ClusterMode(int featureLevel, long restoreId) {
    this(featureLevel, restoreId, SiteState.SINGLE);
  }

  /**
   * Returns whether the formats and operations of release 0.3.0 may be written. Maps reach nodes at
   * different times, so a node must read them whatever its own map says.
   */
  public boolean hasLevel3() {
    return featureLevel >= 3;
  }

  public boolean isRestoring() {
    return restoreId != 0;
  }

  public ClusterMode withFeatureLevel(int level) {
    return new ClusterMode(level, restoreId, site);
  }

  public ClusterMode withSite(SiteState newSite) {
    return new ClusterMode(featureLevel, restoreId, newSite);
  }

  /** Throws if this release cannot be a node or a manager of the cluster. */
  public void checkSupported() {
    if (featureLevel > MAX_FEATURE_LEVEL) {
      throw new IllegalStateException(
          "the cluster's feature level is %d; this release supports up to %d, so upgrade it"
              .formatted(featureLevel, MAX_FEATURE_LEVEL));
    }
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(featureLevel);
    writer.writeVarLong(restoreId);
    Extensions.writeValue(
        writer, SITE_TAG, site.equals(SiteState.SINGLE) ? null : site, SiteState::encode);
  }

  static ClusterMode decode(ByteReader reader) {
    return new ClusterMode(
        reader.readVarInt(),
        reader.readVarLong(),
        Objects.requireNonNullElse(
            Extensions.decode(reader).findValue(SITE_TAG, SiteState::decode), SiteState.SINGLE));
  }
}
