package io.tenure.protocol.request;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.Comparator;
import java.util.List;

/**
 * The estimated request counts of one node in the last {@code windowMillis}.
 *
 * @param counts up to {@link #MAX_LIST_SIZE} each of partitions, of callers, and of the other kinds
 */
public record TrafficReport(
    String nodeName, long mapVersion, long windowMillis, long requestCount, List<Count> counts) {
  public static final int MAX_LIST_SIZE = 100;

  /** The ordinal is the wire value. */
  public enum Kind {
    KEY,
    LOCK,
    /** That of a scan, a lock listing or a claim. */
    PREFIX,
    PARTITION,
    CALLER
  }

  /**
   * What requests are counted for.
   *
   * @param name a key, lock name or prefix, a partition's number, or a caller's principal
   * @param host a caller's IP address, otherwise empty
   */
  public record Subject(Kind kind, String name, String host) {
    public static final Comparator<Subject> ORDER =
        Comparator.comparing(Subject::kind)
            .thenComparing(Subject::name)
            .thenComparing(Subject::host);

    /** Avoids the enum's identity hash, so that a sketch is deterministic. */
    @Override
    public int hashCode() {
      return (name.hashCode() * 31 + host.hashCode()) * 31 + kind.name().hashCode();
    }
  }

  /** One estimate. */
  public record Count(Subject subject, long requestCount) {
    private void encode(ByteWriter writer) {
      writer.writeEnum(subject.kind);
      writer.writeString(subject.name);
      writer.writeString(subject.host);
      writer.writeVarLong(requestCount);
    }

    private static Count decode(ByteReader reader) {
      return new Count(
          new Subject(reader.readEnum(Kind.values()), reader.readString(), reader.readString()),
          reader.readVarLong());
    }
  }

  void encode(ByteWriter writer) {
    writer.writeString(nodeName);
    writer.writeVarLong(mapVersion);
    writer.writeVarLong(windowMillis);
    writer.writeVarLong(requestCount);
    writer.writeStructures(counts, Count::encode);
  }

  static TrafficReport decode(ByteReader reader) {
    return new TrafficReport(
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readStructures(Count::decode));
  }
}
