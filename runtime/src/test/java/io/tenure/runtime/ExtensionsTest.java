package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class ExtensionsTest {
  @Property
  void findsEachTagBesideUnknownOnes(@ForAll long number, @ForAll byte[] bytes) {
    ByteWriter writer = new ByteWriter();
    Extensions.writeVarLong(writer, 300, number);
    Extensions.writeValue(writer, 7, "unknown", (text, content) -> content.writeString(text));
    Extensions.writeValue(writer, 1, bytes, (value, content) -> content.writeBytes(value));
    ByteReader reader = new ByteReader(writer.toByteArray());

    Extensions extensions = Extensions.decode(reader);

    assertThat(reader.getRemaining()).isZero();
    assertThat(extensions.findValue(1, ByteReader::readBytes)).isEqualTo(bytes);
    assertThat(extensions.getVarLong(300)).isEqualTo(number);
    assertThat(extensions.getVarLong(2)).isZero();
  }

  @Example
  void writesNoBytesForAbsentValues() {
    ByteWriter writer = new ByteWriter();
    Extensions.writeVarLong(writer, 1, 0);
    Extensions.<String>writeValue(writer, 2, null, (text, content) -> content.writeString(text));

    assertThat(writer.getSize()).isZero();
  }

  @Example
  void rejectsEntryThatExceedsList() {
    Extensions extensions = Extensions.decode(new ByteReader(new byte[] {1, 5, 0}));

    assertThatThrownBy(() -> extensions.getVarLong(1)).isInstanceOf(MalformedDataException.class);
  }
}
