package io.tenure.protocol;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The codec of the ascending partitions of one transaction. Its Elias-Fano code takes at most 153
 * bytes, so that any such list fits into the header of a change, whose length is one byte.
 */
public final class PartitionLists {
  private PartitionLists() {}

  public static void encode(List<Integer> partitions, ByteWriter writer) {
    BitSet highBits = new BitSet();
    writer.writeByte(partitions.size());
    for (int i = 0; i < partitions.size(); i++) {
      writer.writeByte(partitions.get(i));
      highBits.set((partitions.get(i) >> Byte.SIZE) + i);
    }
    byte[] bytes = highBits.toByteArray();
    writer.writeRaw(bytes, 0, bytes.length);
  }

  public static List<Integer> decode(ByteReader reader) {
    byte[] lowBytes = reader.readRaw(reader.readByte());
    List<Integer> partitions = new ArrayList<>(lowBytes.length);
    int highByte = 0;
    for (int bitIndex = 0; partitions.size() < lowBytes.length; bitIndex++) {
      highByte = bitIndex % Byte.SIZE == 0 ? reader.readByte() : highByte >> 1;
      if ((highByte & 1) != 0) {
        int index = partitions.size();
        partitions.add(((bitIndex - index) << Byte.SIZE) | Byte.toUnsignedInt(lowBytes[index]));
      }
    }
    return List.copyOf(partitions);
  }
}
