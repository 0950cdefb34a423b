package io.tenure.verification.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.tenure.http.HttpService;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Checks messages against the OpenAPI file. */
public final class OpenApi {
  public static final JsonNode DOCUMENT = loadDocument();

  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

  private OpenApi() {}

  static JsonNode findOperation(String method, String path) {
    return DOCUMENT
        .get("paths")
        .propertyStream()
        .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", ".*")))
        .map(entry -> entry.getValue().get(method.toLowerCase(Locale.ROOT)))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  public static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }

  /** Checks {@code json} against the description of a request body or a response. */
  static void checkContent(JsonNode description, JsonNode json) {
    checkSchema(
        resolveReference(description).requiredAt("/content/application~1json/schema"), json);
  }

  static void checkSchema(String schemaName, JsonNode json) {
    checkSchema(DOCUMENT.requiredAt("/components/schemas/" + schemaName), json);
  }

  private static void checkSchema(JsonNode schema, JsonNode json) {
    Schema compiled =
        SCHEMAS.computeIfAbsent(
            schema,
            _ -> {
              ObjectNode root = schema.deepCopy();
              root.set("$defs", DOCUMENT.requiredAt("/components/schemas"));
              return REGISTRY.getSchema(
                  root.toString().replace("#/components/schemas/", "#/$defs/"));
            });
    assertThat(compiled.validate(json)).as("schema violations").isEmpty();
  }

  private static JsonNode loadDocument() {
    try (InputStream input = HttpService.class.getResourceAsStream("openapi.yaml")) {
      return new YAMLMapper().readTree(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
