package io.tenure.server.settings;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.tenure.yaml.StrictYaml;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads a YAML file of {@code key: value} lines. */
public final class SettingsFile {
  @JsonDeserialize(using = ContentDeserializer.class)
  private record Content(Map<String, String> valuesByKey) {}

  private SettingsFile() {}

  /** Returns the values as they are written, by normalized key. */
  public static Map<String, String> readValues(Path file) throws IOException {
    Content content = StrictYaml.readFile("configuration file " + file, file, Content.class);
    return content == null ? Map.of() : content.valuesByKey();
  }

  private static final class ContentDeserializer extends JsonDeserializer<Content> {
    @Override
    public Content deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.isExpectedStartObjectToken()) {
        throw new JsonParseException(
            parser, "expected 'key: value' lines, found '%s'".formatted(parser.getText()));
      }
      Map<String, String> valuesByKey = new LinkedHashMap<>();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String key = SettingsBinder.normalizeKey(parser.currentName());
        if (!parser.nextToken().isScalarValue()) {
          throw new JsonParseException(
              parser, "setting %s must have a single value".formatted(key));
        }
        if (valuesByKey.put(key, parser.getText()) != null) {
          throw new JsonParseException(parser, "setting %s appears twice".formatted(key));
        }
      }
      return new Content(valuesByKey);
    }
  }
}
