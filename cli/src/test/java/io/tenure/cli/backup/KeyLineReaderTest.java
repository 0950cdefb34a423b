package io.tenure.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyLineReaderTest {
  @Test
  void acceptsByteOrderMarkCarriageReturnsAndBlankLines() throws IOException {
    String longValue = "é".repeat(100_000);
    List<KeyChange> keys =
        readKeys(
            ("\uFEFF{'key':'a','value':'%s','ttl_ms':5000.0}\r\n\r\n"
                    + "{'key':'b','value_base64':'AP8=','ttl_ms':null,'version':7}")
                .formatted(longValue)
                .replace('\'', '"')
                .getBytes(UTF_8));
    assertThat(keys).map(KeyChange::key).containsExactly("a", "b");
    assertThat(keys).map(KeyChange::ttlMillis).containsExactly(5000L, 0L);
    assertThat(keys.getFirst().value()).isEqualTo(longValue.getBytes(UTF_8));
    assertThat(keys.getLast().value()).containsExactly(0, 0xFF);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'key':'a','value':'trunc                    | not JSON
          {'key':'a','value':'1'}{'key':'b'}           | not JSON
          {'key':'a','key':'b','value':'1'}            | unique field names
          ['a']                                        | one JSON object
          {'value':'1'}                                | key is missing
          {'key':'','value':'1'}                       | key length
          {'key':'\\u0000tenure/a','value':'1'}        | own keys
          {'key':'\\ud800','value':'1'}                | unpaired surrogate
          {'key':'a'}                                  | exactly one
          {'key':'a','value':'1','value_base64':'MQ=='}| exactly one
          {'key':'a','value':1}                        | not a string
          {'key':'a','value_base64':'*'}               | base64
          {'key':'a','value':'1','ttl':5}              | 'ttl' is unknown
          {'key':'a','value':'1','ttl_ms':0}           | ttl_ms
          {'key':'a','value':'1','ttl_ms':'5'}         | expected an integer
          {'key':'a','value':'1','ttl_ms':1.5}         | expected an integer
          {'key':'a','value':'1','ttl_ms':1e30}        | expected an integer
          """)
  void namesInvalidLine(String line, String expectedText) {
    byte[] input = ("{'key':'valid','value':''}\n\n" + line).replace('\'', '"').getBytes(UTF_8);
    assertThatThrownBy(() -> readKeys(input))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("line 3 ", expectedText);
  }

  @Test
  void refusesOtherEncodingAndOversizedLines() {
    assertThatThrownBy(() -> readKeys("{}".getBytes(UTF_16))).hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> readKeys(new byte[8 << 20])).hasMessageContaining("has over");
    String line = "{\"key\":\"a\",\"value\":\"%s\"}".formatted("x".repeat((1 << 20) + 1));
    assertThatThrownBy(() -> readKeys(line.getBytes(UTF_8))).hasMessageContaining("value length");
  }

  private static List<KeyChange> readKeys(byte[] input) throws IOException {
    KeyLineReader reader = new KeyLineReader(new ByteArrayInputStream(input));
    List<KeyChange> keys = new ArrayList<>();
    for (KeyChange key = reader.readKey(); key != null; key = reader.readKey()) {
      keys.add(key);
    }
    return keys;
  }
}
