package io.tenure.protocol.feed;

import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.protocol.log.EffectKind;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the changes that the node sends.
 *
 * @param prefix the start of the key or lock name; a change of a lease has an empty key
 * @param kindMask one bit per {@link EffectKind} ordinal, and bit 30 for {@link #includesJobRows}
 * @param exact whether {@code prefix} is the whole key or lock name
 * @param alternatives none, or several prefixes instead of {@code prefix}, which is then empty.
 *     They are in byte order, and none starts with another
 */
@SuppressWarnings("EnumOrdinal")
public record FeedFilter(String prefix, int kindMask, boolean exact, List<String> alternatives) {
  public static final int MAX_PREFIX_COUNT = 64;

  public static final FeedFilter ALL = new FeedFilter("", toKindMask(List.of(EffectKind.values())));

  private static final int JOB_ROWS_BIT = 1 << 30;
  private static final int LOCK_KIND_MASK =
      toKindMask(List.of(EffectKind.LOCK_GRANT, EffectKind.LOCK_RELEASE, EffectKind.LOCK_EXPIRE));

  public FeedFilter(String prefix, int kindMask) {
    this(prefix, kindMask, /* exact= */ false);
  }

  public FeedFilter(String prefix, int kindMask, boolean exact) {
    this(prefix, kindMask, exact, List.of());
  }

  /**
   * Returns the filter of the names that start with any of {@code prefixes}, which is not empty.
   */
  public static FeedFilter ofPrefixes(Collection<String> prefixes, int kindMask) {
    List<String> disjoint = new ArrayList<>();
    for (String prefix :
        prefixes.stream()
            .sorted(
                Comparator.comparing(
                    text -> text.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned))
            .toList()) {
      if (disjoint.stream().noneMatch(prefix::startsWith)) {
        disjoint.add(prefix);
      }
    }
    return disjoint.size() == 1
        ? new FeedFilter(disjoint.get(0), kindMask)
        : new FeedFilter("", kindMask, /* exact= */ false, List.copyOf(disjoint));
  }

  /** Returns whether only some keys and lock names pass. */
  public boolean selectsNames() {
    return exact || !prefix.isEmpty() || !alternatives.isEmpty();
  }

  public List<String> listPrefixes() {
    return alternatives.isEmpty() ? List.of(prefix) : alternatives;
  }

  public byte[][] encodePrefixes() {
    return listPrefixes().stream()
        .map(text -> text.getBytes(StandardCharsets.UTF_8))
        .toArray(byte[][]::new);
  }

  /** Returns whether {@code name} starts with one of the prefixes. */
  public boolean hasPrefixOf(String name) {
    for (String candidate : listPrefixes()) {
      if (name.startsWith(candidate)) {
        return true;
      }
    }
    return false;
  }

  public byte[] encodePrefix() {
    return prefix.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the only partition with changes that pass, or -1 if every partition may have some. */
  public int findPartition(int partitionCount) {
    byte[] bytes = encodePrefix();
    return exact || Slots.hasHashTag(bytes) ? Slots.getPartition(bytes, partitionCount) : -1;
  }

  /**
   * Returns the only partitions with changes that pass, or none if every partition may have some.
   */
  public List<Integer> listTaggedPartitions(int partitionCount) {
    List<Integer> partitions =
        listPrefixes().stream()
            .map(text -> new FeedFilter(text, kindMask, exact).findPartition(partitionCount))
            .distinct()
            .sorted()
            .toList();
    return partitions.get(0) < 0 ? List.of() : partitions;
  }

  public static int toKindMask(Collection<EffectKind> kinds) {
    return kinds.stream().mapToInt(kind -> 1 << kind.ordinal()).reduce(0, (a, b) -> a | b);
  }

  public boolean includesKind(EffectKind kind) {
    return (kindMask & (1 << kind.ordinal())) != 0;
  }

  /**
   * Returns this filter with the keys of {@link io.tenure.protocol.JobRow}, and with every {@link
   * TransactionMarker}.
   */
  public FeedFilter withJobRows() {
    return new FeedFilter(prefix, kindMask | JOB_ROWS_BIT, exact, alternatives);
  }

  public boolean includesJobRows() {
    return (kindMask & JOB_ROWS_BIT) != 0;
  }

  public boolean hasOnlyLockKinds() {
    return (kindMask & ~LOCK_KIND_MASK) == 0;
  }

  /**
   * Returns whether every change that passes {@code other} passes this filter. The rows of jobs do
   * not count, so that a backup of release 0.2.0, which precedes all of them, can continue.
   */
  public boolean includesFilter(FeedFilter other) {
    return includesNames(other) && (other.kindMask & ~(kindMask | JOB_ROWS_BIT)) == 0;
  }

  private boolean includesNames(FeedFilter other) {
    return exact
        ? other.exact && other.prefix.equals(prefix)
        : other.listPrefixes().stream().allMatch(this::hasPrefixOf);
  }

  /** Returns the filter of the changes that pass both, or null if there are none. */
  public @Nullable FeedFilter intersectFilter(FeedFilter other) {
    FeedFilter narrower = includesNames(other) ? other : this;
    int commonMask = kindMask & other.kindMask;
    if (!exact && !other.exact) {
      List<String> common =
          Stream.concat(
                  listPrefixes().stream().filter(other::hasPrefixOf),
                  other.listPrefixes().stream().filter(this::hasPrefixOf))
              .toList();
      return common.isEmpty() || commonMask == 0 ? null : ofPrefixes(common, commonMask);
    }
    return includesNames(narrower) && other.includesNames(narrower) && commonMask != 0
        ? new FeedFilter(narrower.prefix, commonMask, narrower.exact)
        : null;
  }

  void encode(ByteWriter writer) {
    writer.writeString(prefix);
    writer.writeVarInt(kindMask);
    writer.writeBoolean(exact);
    encodeAlternatives(writer);
  }

  /** Writes nothing for a filter with one prefix. */
  public void encodeAlternatives(ByteWriter writer) {
    if (!alternatives.isEmpty()) {
      writer.writeList(alternatives, (text, target) -> target.writeString(text));
    }
  }

  /** Returns this filter with the prefixes that {@link #encodeAlternatives} wrote. */
  public FeedFilter decodeAlternatives(ByteReader reader) {
    List<String> prefixes = reader.readList(MAX_PREFIX_COUNT, ByteReader::readString);
    if (prefixes.isEmpty()) {
      return this;
    }
    FeedFilter decoded = ofPrefixes(prefixes, kindMask);
    if (!decoded.alternatives.equals(prefixes)) {
      throw new MalformedDataException("expected at least 2 disjoint prefixes in byte order");
    }
    return decoded;
  }

  static FeedFilter decode(ByteReader reader) {
    byte[] prefix = reader.readBytes();
    if (prefix.length > Limits.MAX_KEY_BYTES) {
      throw new MalformedDataException(
          "prefix has %d bytes; the limit is %d".formatted(prefix.length, Limits.MAX_KEY_BYTES));
    }
    FeedFilter filter =
        new FeedFilter(
            new String(prefix, StandardCharsets.UTF_8), reader.readVarInt(), reader.readBoolean());
    return reader.getRemaining() == 0 ? filter : filter.decodeAlternatives(reader);
  }
}
