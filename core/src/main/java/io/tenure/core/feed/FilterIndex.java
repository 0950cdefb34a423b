package io.tenure.core.feed;

import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value per filter, found by the records that pass the filter. A lookup costs one pass over the
 * key, and one probe per length that any prefix has, however many filters there are.
 */
final class FilterIndex<T> {
  private final Map<Name, List<Entry<T>>> entriesByName = new HashMap<>();
  private final Map<FeedFilter, Entry<T>> entriesByFilter = new LinkedHashMap<>();
  private final Map<Integer, Integer> countsByLength = new HashMap<>();
  private final BitSet lengths = new BitSet();
  private final Name probe = new Name();
  private long lookupCount;

  interface MatchListener<T> {
    /** {@code effect}, the record's effect number {@code ordinal}, passes the value's filter. */
    void onMatch(T value, int ordinal, EffectReader effect);
  }

  private static final class Entry<T> {
    final FeedFilter filter;
    final T value;
    long lastLookup;

    Entry(FeedFilter filter, T value) {
      this.filter = filter;
      this.value = value;
    }
  }

  /** A range of an array. It is comparable, so that names with one hash form a tree. */
  private static final class Name implements Comparable<Name> {
    byte[] array = {};
    int offset;
    int length;
    int hash;

    static Name of(FeedFilter filter) {
      Name name = new Name();
      name.array = filter.encodePrefix();
      name.extendTo(name.array.length);
      return name;
    }

    void extendTo(int newLength) {
      for (; length < newLength; length++) {
        hash = 31 * hash + array[offset + length];
      }
    }

    @Override
    public int compareTo(Name other) {
      return Arrays.compare(
          array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Name name && compareTo(name) == 0;
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  boolean isEmpty() {
    return entriesByFilter.isEmpty();
  }

  @Nullable T findValue(FeedFilter filter) {
    Entry<T> entry = entriesByFilter.get(filter);
    return entry == null ? null : entry.value;
  }

  List<T> copyValues() {
    return entriesByFilter.values().stream().map(entry -> entry.value).toList();
  }

  T getOrCreateValue(FeedFilter filter, Function<FeedFilter, T> factory) {
    Entry<T> entry = entriesByFilter.get(filter);
    if (entry == null) {
      entry = new Entry<>(filter, factory.apply(filter));
      entriesByFilter.put(filter, entry);
      Name name = Name.of(filter);
      entriesByName.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(entry);
      countsByLength.merge(name.length, 1, Integer::sum);
      lengths.set(name.length);
    }
    return entry.value;
  }

  void removeValue(FeedFilter filter) {
    Entry<T> entry = entriesByFilter.remove(filter);
    if (entry != null) {
      Name name = Name.of(filter);
      entriesByName.computeIfPresent(
          name, (_, entries) -> entries.remove(entry) && entries.isEmpty() ? null : entries);
      if (countsByLength.computeIfPresent(name.length, (_, count) -> count == 1 ? null : count - 1)
          == null) {
        lengths.clear(name.length);
      }
    }
  }

  /**
   * Adds to {@code matches}, once each, the values of the filters that a change of {@code record}
   * passes. {@code listener} gets each such change.
   */
  void collectMatches(LogRecord record, List<T> matches, MatchListener<T> listener) {
    lookupCount++;
    EffectReader effect = RecordBody.openEffects(record);
    for (int ordinal = 0; effect.readNext(); ordinal++) {
      collectMatches(effect, ordinal, matches, listener);
    }
  }

  private void collectMatches(
      EffectReader effect, int ordinal, List<T> matches, MatchListener<T> listener) {
    probe.array = effect.getArray();
    probe.offset = effect.getKeyOffset();
    probe.length = 0;
    probe.hash = 0;
    int keyLength = effect.getKeyLength();
    boolean internal = effect.hasInternalKey();
    for (int length = lengths.nextSetBit(0);
        length >= 0 && length <= keyLength;
        length = lengths.nextSetBit(length + 1)) {
      probe.extendTo(length);
      List<Entry<T>> entries = entriesByName.get(probe);
      if (entries == null) {
        continue;
      }
      for (Entry<T> entry : entries) {
        if (entry.filter.includesKind(effect.getKind())
            && (entry.filter.exact()
                ? length == keyLength
                : !internal || (entry.filter.includesJobRows() && effect.isJobRow()))) {
          listener.onMatch(entry.value, ordinal, effect);
          if (entry.lastLookup != lookupCount) {
            entry.lastLookup = lookupCount;
            matches.add(entry.value);
          }
        }
      }
    }
  }
}
