package io.tenure.gateway.relay;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.feed.FeedHandOff;
import io.tenure.protocol.feed.FeedHandOffRequest;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.log.LogPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One reader of a {@link SharedFeed}, with the partitions that the node has handed off. */
public final class FeedMember {
  /** The approximate heap of a partition, with its part of the shared stream. */
  private static final int PARTITION_BYTES = 160;

  /**
   * The node revokes a reader by closing its own connection. So the reader gets shared frames only
   * while that connection is heard.
   */
  private static final int MAX_SILENT_TICKS = 10;

  /** Where the reader's frames of one partition end. */
  private static final class Position {
    final SourcePartition source;
    long index;
    long primaryEpoch;

    /** Whether the source's history is known to have the record at {@code index} (R7). */
    boolean verified;

    Position(SourcePartition source, LogPosition lastRecord) {
      this.source = source;
      index = lastRecord.index();
      primaryEpoch = lastRecord.primaryEpoch();
      verified = lastRecord.equals(source.firstRecord) || lastRecord.equals(source.lastRecord);
    }
  }

  private final ReaderStream stream;
  private final MemoryAccount memory;
  private final SharedFeed feed;
  private final Map<Integer, Position> positionsByPartition = new LinkedHashMap<>();
  private boolean needsHandOff;
  private boolean handOffRequested;
  private int silentTicks;

  FeedMember(ReaderStream stream, MemoryAccount memory, SharedFeed feed) {
    this.stream = stream;
    this.memory = memory;
    this.feed = feed;
  }

  ReaderStream getStream() {
    return stream;
  }

  /** Returns whether the node may be serving a subscription of this reader. */
  boolean needsHandOff() {
    return needsHandOff;
  }

  /** Notes any frame on the reader's own connection to the node. */
  public void recordNodeFrame() {
    silentTicks = 0;
  }

  /** Notes a notice on the reader's own connection to the node. */
  public void recordNotice(FeedNotice notice) {
    needsHandOff |= notice.kind() == FeedNotice.Kind.SUBSCRIBED;
  }

  public void close() {
    memory.release((long) positionsByPartition.size() * PARTITION_BYTES);
    positionsByPartition.clear();
    feed.removeMember(this);
  }

  void handleTick() {
    if (++silentTicks > MAX_SILENT_TICKS) {
      returnAllToNode();
    } else if (needsHandOff && !handOffRequested && feed.isReady() && canTakePartition()) {
      needsHandOff = false;
      handOffRequested = true;
      stream.sendToNode(new FeedHandOffRequest());
    }
  }

  private boolean canTakePartition() {
    return stream.canTakeFrame(0) && memory.canCharge(PARTITION_BYTES);
  }

  /** Continues the subscriptions that the node has ended, or subscribes to them again. */
  public void acceptHandOff(FeedHandOff handOff) {
    handOffRequested = false;
    needsHandOff |= !handOff.complete();
    boolean needsReplay = false;
    for (FeedHandOff.Entry entry : handOff.entries()) {
      SourcePartition source =
          canTakePartition() ? feed.findOrSubscribe(entry.partition(), entry.lastRecord()) : null;
      if (source == null) {
        subscribeAtNode(entry.partition(), entry.lastRecord());
      } else {
        Position position = new Position(source, entry.lastRecord());
        if (positionsByPartition.put(entry.partition(), position) == null) {
          memory.charge(PARTITION_BYTES);
        }
        needsReplay |= !entry.lastRecord().equals(source.lastRecord);
      }
    }
    if (needsReplay) {
      feed.replayFrames(this);
    }
  }

  /** Sends what of {@code frame} follows this reader's positions, and returns whether it did. */
  boolean deliverFrame(SourceFrame frame, FrameSlicer slicer) {
    if (!stream.canTakeFrame(frame.changes().payload().length)) {
      returnAllToNode();
    }
    if (positionsByPartition.isEmpty()) {
      return false;
    }
    List<IndexRange> ranges = frame.changes().ranges();
    long[] afterIndexes = new long[ranges.size()];
    boolean needed = false;
    for (int index = 0; index < afterIndexes.length; index++) {
      afterIndexes[index] = advancePosition(ranges.get(index), frame.partitions().get(index));
      needed |= afterIndexes[index] != FrameSlicer.OMITTED;
    }
    if (needed) {
      stream.sendToReader(slicer.getSlice(afterIndexes));
    }
    return needed;
  }

  /** Returns the index after which the reader needs {@code range}, and moves to its end. */
  private long advancePosition(IndexRange range, SourcePartition source) {
    Position position = positionsByPartition.get(range.partition());
    if (position == null || !position.source.equals(source) || range.lastIndex() < position.index) {
      return FrameSlicer.OMITTED;
    }
    // One primary wrote all records of an epoch, so a history has those before any that it has.
    position.verified |= range.primaryEpoch() == position.primaryEpoch;
    if (!position.verified) {
      returnToNode(range.partition());
      return FrameSlicer.OMITTED;
    }
    long afterIndex = position.index;
    position.index = range.lastIndex();
    position.primaryEpoch = range.primaryEpoch();
    return afterIndex < range.lastIndex() ? afterIndex : FrameSlicer.OMITTED;
  }

  /** Any notice but a move may concern only the shared stream's position, so the node decides. */
  void endPartition(FeedNotice notice) {
    if (!positionsByPartition.containsKey(notice.partition())) {
      return;
    }
    if (notice.kind() == FeedNotice.Kind.MOVED) {
      removePosition(notice.partition());
      stream.sendToReader(notice);
    } else {
      returnToNode(notice.partition());
    }
  }

  /** Lets the node serve this reader again, with its own flow control. */
  public void returnAllToNode() {
    if (!positionsByPartition.isEmpty()) {
      List.copyOf(positionsByPartition.keySet()).forEach(this::returnToNode);
    }
  }

  private void returnToNode(int partition) {
    Position position = removePosition(partition);
    subscribeAtNode(partition, new LogPosition(position.primaryEpoch, position.index));
  }

  private Position removePosition(int partition) {
    memory.release(PARTITION_BYTES);
    return Objects.requireNonNull(positionsByPartition.remove(partition));
  }

  private void subscribeAtNode(int partition, LogPosition lastRecord) {
    stream.sendToNode(
        new FeedSubscribe(partition, lastRecord.index(), FeedSubscribe.UNBOUNDED, lastRecord));
  }
}
