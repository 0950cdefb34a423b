package io.tenure.http.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.protocol.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The fields of a JSON object or of a query string. Every error names the field. */
public final class Parameters {
  private final JsonNode fields;

  Parameters(String description, JsonNode fields) {
    if (!fields.isObject()) {
      throw new IllegalArgumentException(description + " must be a JSON object");
    }
    this.fields = fields;
  }

  /** Refuses any other field, because a misspelled condition would otherwise be ignored. */
  public Parameters checkNames(String... allowedNames) {
    List<String> allowed = Arrays.asList(allowedNames);
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      if (!allowed.contains(field.getKey())) {
        throw new IllegalArgumentException(
            "parameter '%.100s' is unknown here; the known ones are %s"
                .formatted(field.getKey(), allowed));
      }
    }
    return this;
  }

  public boolean hasField(String name) {
    return fields.has(name);
  }

  public String getText(String name) {
    JsonNode value = getField(name);
    if (!value.isTextual()) {
      throw createTypeError(name, "a string");
    }
    return value.textValue();
  }

  public String getText(String name, String defaultValue) {
    return hasField(name) ? getText(name) : defaultValue;
  }

  /** Returns an integer that is written as a number or as a decimal string. */
  public long getLong(String name, long minimum, long maximum) {
    try {
      long value = Long.parseLong(getField(name).asText());
      Limits.checkRange(name, value, minimum, maximum);
      return value;
    } catch (NumberFormatException exception) {
      throw createTypeError(name, "an integer from %d to %d".formatted(minimum, maximum));
    }
  }

  public long getLong(String name, long minimum, long maximum, long defaultValue) {
    return hasField(name) ? getLong(name, minimum, maximum) : defaultValue;
  }

  /** Returns false for an absent field. */
  public boolean getBoolean(String name) {
    return switch (hasField(name) ? getField(name).asText() : "false") {
      case "true" -> true;
      case "false" -> false;
      default -> throw createTypeError(name, "true or false");
    };
  }

  public List<String> getTexts(String name) {
    JsonNode array = getField(name);
    if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isTextual)) {
      throw createTypeError(name, "an array of strings in a JSON body");
    }
    return array.valueStream().map(JsonNode::textValue).toList();
  }

  /** Returns the objects of an array, or none for an absent field. */
  public List<Parameters> getObjects(String name) {
    if (hasField(name) && !getField(name).isArray()) {
      throw createTypeError(name, "an array");
    }
    return fields
        .path(name)
        .valueStream()
        .map(element -> new Parameters("each element of " + name, element))
        .toList();
  }

  private JsonNode getField(String name) {
    if (!hasField(name)) {
      throw new IllegalArgumentException("parameter '%s' is required".formatted(name));
    }
    return fields.path(name);
  }

  private IllegalArgumentException createTypeError(String name, String expectedType) {
    return new IllegalArgumentException(
        "%s is %.100s; expected %s".formatted(name, fields.path(name), expectedType));
  }
}
