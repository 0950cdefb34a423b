package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeysTest {
  @Test
  void quotesNoMoreThanTheLongestValidKey() {
    String longestKey = "'" + "\\x00".repeat(Limits.MAX_KEY_BYTES) + "'";

    assertThat(Keys.formatKey(new byte[Limits.MAX_KEY_BYTES])).isEqualTo(longestKey);
    assertThat(Keys.formatKey(new byte[5 << 20])).isEqualTo(longestKey + "...");
  }
}
