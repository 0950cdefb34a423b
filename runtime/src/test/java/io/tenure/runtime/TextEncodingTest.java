package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextEncodingTest {
  @Test
  void writesUtf8AtEveryLengthAndInEveryCharacterRange() {
    for (int length = 0; length <= 140; length++) {
      for (String suffix : List.of("", "\0", "\177", "\200", "é", "Ā", "😀", "\uD800")) {
        String text = "a".repeat(length) + suffix;
        ByteWriter expected = new ByteWriter(0);
        expected.writeBytes(text.getBytes(StandardCharsets.UTF_8));
        ByteWriter actual = new ByteWriter(0);
        actual.writeString(text);
        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
      }
    }
  }
}
