package io.tenure.core.store;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * Orders the states of one node's journal, so that the managers recognize an old copy (R19).
 *
 * @param incarnation the last incarnation that wrote the journal
 * @param sequence the number of batches that this incarnation wrote
 */
public record StoreCounter(long incarnation, long sequence) implements Comparable<StoreCounter> {
  /** The counter of a journal that no registered process of this format version has written. */
  public static final StoreCounter ZERO = new StoreCounter(0, 0);

  /** Returns the counter of the next batch, which {@code writerIncarnation} writes. */
  public StoreCounter advance(long writerIncarnation) {
    return new StoreCounter(writerIncarnation, writerIncarnation == incarnation ? sequence + 1 : 1);
  }

  @Override
  public int compareTo(StoreCounter other) {
    return incarnation != other.incarnation
        ? Long.compare(incarnation, other.incarnation)
        : Long.compare(sequence, other.sequence);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(incarnation);
    writer.writeVarLong(sequence);
  }

  public static StoreCounter decode(ByteReader reader) {
    return new StoreCounter(reader.readVarLong(), reader.readVarLong());
  }
}
