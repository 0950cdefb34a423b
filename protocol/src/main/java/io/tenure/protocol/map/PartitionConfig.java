package io.tenure.protocol.map;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's configuration. Only the manager creates one.
 *
 * @param epoch rises with every change, from 1
 * @param primaryEpoch the epoch at which {@code primary} was promoted
 * @param inSync at least two members on distinct assigned nodes, {@code primary} among them; one if
 *     {@link #isSingleCopy}
 * @param assigned the nodes that keep a replica; any other node deletes its replica
 * @param handoverTarget the node to which the primary should hand over, or {@link #NO_NODE}
 * @param handedOver whether the previous primary proposed this promotion, which skips the wait of
 *     R4
 * @param generationIndex the log index after which the current generation starts; a forced recovery
 *     or a restore sets it above every earlier index (R15)
 * @param holdersStopped whether the operator confirmed that the lock holders of earlier generations
 *     are stopped
 * @param forciblyRecovered whether a forced recovery, and not a restore, began this generation
 */
public record PartitionConfig(
    int partition,
    long epoch,
    long primaryEpoch,
    Member primary,
    List<Member> inSync,
    List<Integer> assigned,
    int handoverTarget,
    boolean handedOver,
    long generationIndex,
    boolean holdersStopped,
    boolean forciblyRecovered,
    IndexWindow window) {
  public static final int NO_NODE = -1;
  public static final int MIN_IN_SYNC = 2;

  /** The step by which a forced recovery raises the generation index. */
  public static final long GENERATION_INDEX_COUNT = 1L << 40;

  /** Creates a configuration with the first window of a new or restored cluster. */
  public PartitionConfig(
      int partition,
      long epoch,
      long primaryEpoch,
      Member primary,
      List<Member> inSync,
      List<Integer> assigned,
      int handoverTarget,
      boolean handedOver,
      long generationIndex,
      boolean holdersStopped) {
    this(
        partition,
        epoch,
        primaryEpoch,
        primary,
        inSync,
        assigned,
        handoverTarget,
        handedOver,
        generationIndex,
        holdersStopped,
        /* forciblyRecovered= */ false,
        IndexWindow.create(generationIndex));
  }

  public PartitionConfig withRecoveryState(boolean newForciblyRecovered, IndexWindow newWindow) {
    return new PartitionConfig(
        partition,
        epoch,
        primaryEpoch,
        primary,
        inSync,
        assigned,
        handoverTarget,
        handedOver,
        generationIndex,
        holdersStopped,
        newForciblyRecovered,
        newWindow);
  }

  /** Returns whether the cluster was created with one node. Any other assigns at least three. */
  public boolean isSingleCopy() {
    return assigned.size() == 1;
  }

  /** Returns the in-sync member on {@code nodeId}, whatever its incarnation. */
  public @Nullable Member findInSync(int nodeId) {
    for (Member member : inSync) {
      if (member.nodeId() == nodeId) {
        return member;
      }
    }
    return null;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(epoch);
    writer.writeVarLong(primaryEpoch);
    primary.encode(writer);
    writer.writeList(inSync, Member::encode);
    writer.writeList(assigned, (nodeId, target) -> target.writeVarInt(nodeId));
    writer.writeVarInt(handoverTarget + 1);
    writer.writeBoolean(handedOver);
    writer.writeVarLong(generationIndex);
    writer.writeBoolean(holdersStopped);
    writer.writeBoolean(forciblyRecovered);
    window.encode(writer);
  }

  public static PartitionConfig decode(ByteReader reader) {
    return new PartitionConfig(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        Member.decode(reader),
        reader.readList(Member::decode),
        reader.readList(ByteReader::readVarInt),
        reader.readVarInt() - 1,
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        IndexWindow.decode(reader));
  }
}
