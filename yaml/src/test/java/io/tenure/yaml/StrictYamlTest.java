package io.tenure.yaml;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StrictYamlTest {
  static final class Example {
    public List<String> names = List.of();
    public Map<String, String> labels = Map.of();
    public int rowCount;
    public double rate;
    public boolean enabled;
    public Duration timeout = Duration.ZERO;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          names: [*o] | alias *o is not supported
          names: [&o order/, *o] | anchor &o is not supported
          labels:%n  <<: {a: b} | merge key << is not supported; write each key out (line 2)
          names:%n- !urgent order/ | tag '!urgent' is not supported
          names: [!!binary b3JkZXI=] | tag 'tag:yaml.org,2002:binary' is not supported
          names: !!set {a} | tag 'tag:yaml.org,2002:set' is not supported
          rate: 1%n---%nrate: 2 | second YAML document
          ---%n---%nrate: 2 | second YAML document
          rate: 1%nrate: 2 | Duplicate field 'rate' (line 2)
          labels: {a: b, "a": c} | Duplicate field 'a'
          names:%n\t- a | (TAB)
          rate:\u00a01%nenabled: no | line 1 has a no-break space
          row_count: 010 | row_count is '010'; expected an integer
          row_count: 0x10 | row_count is '0x10'; expected an integer
          row_count: 1:30 | row_count is '1:30'; expected an integer
          row_count: 1.0 | row_count is '1.0'; expected an integer
          row_count: "" | row_count is ''; expected an integer
          row_count: 4294967297 | row_count: 4294967297 is out of range
          rate: 010 | rate is '010'; expected a number
          rate: NaN | rate is 'NaN'; expected a number
          enabled: 2 | enabled is '2'; expected true or false
          enabled: "" | enabled is ''; expected true or false
          enabled: | enabled has no value
          names: [~] | names[0] has no value
          labels: {a: null} | labels.a has no value
          names: a | names must be a list
          timeout: [1s] | timeout must be a single value
          rowCount: 1 | unknown key rowCount; expected one of
          """)
  void rejectsWhatItCouldMisread(String content, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseExample(content.replace("%n", "\n")))
        .withMessageStartingWith("example: ")
        .withMessageContaining(expectedMessage);
  }

  @Test
  void keepsTheTextOfStrings() {
    List<String> names = List.of("no", "010", "1.10", "1e3", "0x1F", "1_0", "2030-01-31", "True");
    assertThat(parseExample("names: " + names).names).isEqualTo(names);
    assertThat(parseExample("names: ['*o', '&o', '!a', '<<', '~', '']").names)
        .containsExactly("*o", "&o", "!a", "<<", "~", "");
  }

  @Test
  void readsByteOrderMarkCrlfAndDocumentMarkers() {
    Example example =
        parseExample(
            String.join(
                "\r\n",
                "\uFEFF---",
                "row_count: 1_000",
                "rate: 2.5E3",
                "enabled: Yes",
                "timeout: 2s",
                "---",
                ""));
    assertThat(List.of(example.rowCount, example.rate, example.enabled, example.timeout))
        .isEqualTo(List.of(1000, 2500.0, true, Duration.ofSeconds(2)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\uFEFF", "# comment\n", "---\n"})
  void returnsNullForAnEmptyDocument(String content) {
    assertThat(parseExample(content)).isNull();
  }

  @Test
  void readsMoreThanTheParsersDefaultLimit() {
    assertThat(parseExample("names:\n" + "- 0123456789abcdefg\n".repeat(200_000)).names)
        .hasSize(200_000);
  }

  @Test
  void namesTheCauseOfAnUnreadableFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("a.yaml"), "names: [é]", ISO_8859_1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StrictYaml.readFile("example", file, Example.class))
        .withMessage("example: it is not UTF-8 text");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StrictYaml.readFile("example", directory, Example.class))
        .withMessage("example: it is a directory");
    Files.write(file, new byte[(1 << 20) + 1]);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StrictYaml.readFile("example", file, Example.class))
        .withMessageContaining("limit of 1048576 bytes");
  }

  private static Example parseExample(String content) {
    return StrictYaml.parseYaml("example", content.getBytes(UTF_8), Example.class);
  }
}
