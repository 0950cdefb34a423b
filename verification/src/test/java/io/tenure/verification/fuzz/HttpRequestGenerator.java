package io.tenure.verification.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tenure.verification.http.OpenApi;
import java.net.URLEncoder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Creates requests from the OpenAPI file, which {@code HttpApiTest} requires to list every route
 * and parameter.
 */
final class HttpRequestGenerator {
  record Route(String method, String path, List<JsonNode> parameters, JsonNode body) {}

  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  static final List<Route> ROUTES =
      OpenApi.DOCUMENT
          .get("paths")
          .propertyStream()
          .flatMap(item -> listRoutes(item.getKey(), item.getValue()))
          .toList();

  private static final double EXTREME_PROBABILITY = 0.15;

  private static final List<String> EXTREME_JSON =
      List.of(
          "null",
          "true",
          "[]",
          "{}",
          "[null]",
          "[{}]",
          "1e400",
          "0.5",
          "-0",
          "9".repeat(400),
          "\"\\ud800\"",
          "[".repeat(5_000),
          "{\"a\":1,\"a\":2}",
          "\"+999999999-12-31T23:59:59Z\"",
          "\"-999999999-01-01T00:00:00Z\"",
          "\"0-2147483647\"",
          "\"9999999999999999999-1\"");

  private static final List<String> EXTREME_HEADERS =
      List.of(
          "Content-Length: -1",
          "Content-Length: 9223372036854775807",
          "Transfer-Encoding: chunked",
          "Authorization: Basic %%",
          "Expect: 100-continue",
          "Origin: null",
          "Host: [",
          "Accept: application/octet-stream",
          "Accept: text/html",
          "Connection: upgrade",
          ":");

  private final FieldValues values;
  private final String cursor;

  /** {@code cursor} is the start of the whole feed, which the restricted principal cannot read. */
  HttpRequestGenerator(FieldValues values, String cursor) {
    this.values = values;
    this.cursor = cursor;
  }

  byte[] createRequest(Route route, String token) {
    values.setPartition(values.drawInt(FieldValues.PARTITION_COUNT));
    String path = route.path;
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    StringBuilder headers = new StringBuilder();
    for (JsonNode parameter : route.parameters) {
      String name = parameter.get("name").asText();
      double probability = parameter.path("required").asBoolean() ? 0.99 : 0.3;
      if (name.equals("Tenure-First-Attempt-Ms")) {
        probability = headers.indexOf("Idempotency-Key") >= 0 ? 0.95 : 0.02;
      }
      if (!values.drawBoolean(probability)) {
        continue;
      }
      JsonNode value =
          createValue(
              path.startsWith("/v1/consumers/{name}") && name.equals("name") ? "consumer" : name,
              parameter.get("schema"));
      String text = value.isTextual() ? value.asText() : value.toString();
      String encoded = URLEncoder.encode(text, UTF_8);
      switch (parameter.get("in").asText()) {
        case "path" -> path = path.replace("{" + name + "}", encoded);
        case "query" -> query.add(name + "=" + encoded);
        default -> headers.append(name).append(": ").append(text).append("\r\n");
      }
    }
    if (values.drawBoolean(0.1)) {
      headers.append(values.drawElement(EXTREME_HEADERS)).append("\r\n");
    }
    String body = route.body.isMissingNode() ? "" : createValue("", route.body).toString();
    byte[] request =
        ("%s %s%s HTTP/1.%d\r\n%sAuthorization: Bearer %s\r\nConnection: close\r\n"
                + "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s")
            .formatted(
                route.method,
                path,
                query,
                values.drawBoolean(0.05) ? 0 : 1,
                headers,
                token,
                body.getBytes(UTF_8).length,
                body)
            .getBytes(UTF_8);
    return values.drawBoolean(0.08) ? values.corruptBytes(request, Integer.MAX_VALUE) : request;
  }

  private JsonNode createValue(String name, JsonNode reference) {
    JsonNode schema = OpenApi.resolveReference(reference);
    boolean composite = schema.has("properties") || schema.has("oneOf");
    if (values.drawBoolean(composite ? EXTREME_PROBABILITY / 5 : EXTREME_PROBABILITY)) {
      return createExtremeValue(name, schema);
    }
    if (schema.has("oneOf")) {
      return createValue(name, values.drawElement(schema.get("oneOf").valueStream().toList()));
    }
    if (schema.has("const")) {
      return schema.get("const");
    }
    return switch (schema.path("type").asText()) {
      case "object" -> createObject(schema);
      case "array" -> createArray(name, schema, values.drawInt(3));
      case "integer" -> JSON.numberNode(drawNumber(name));
      case "boolean" -> JSON.booleanNode(values.drawBoolean(0.5));
      default -> JSON.textNode(drawText(name));
    };
  }

  private JsonNode createExtremeValue(String name, JsonNode schema) {
    if (values.drawBoolean(0.25)) {
      return JSON.rawValueNode(new RawValue(values.drawElement(EXTREME_JSON)));
    }
    if (schema.has("items")) {
      return createArray(name, schema, 300);
    }
    if (schema.path("type").asText().equals("integer")) {
      return JSON.numberNode(values.drawExtremeNumber());
    }
    return JSON.textNode(
        switch (values.drawInt(3)) {
          case 0 -> values.drawExtremeText();
          case 1 -> Long.toString(values.drawExtremeNumber());
          default -> new String(values.corruptBytes(drawText(name).getBytes(UTF_8), 200), UTF_8);
        });
  }

  private ObjectNode createObject(JsonNode schema) {
    List<String> required = schema.path("required").valueStream().map(JsonNode::asText).toList();
    ObjectNode object = JSON.objectNode();
    for (Map.Entry<String, JsonNode> field : schema.path("properties").properties()) {
      String name = field.getKey();
      boolean usual =
          required.contains(name) || List.of("prefix", "operations", "value").contains(name);
      if (values.drawBoolean(usual ? 0.9 : 0.25)) {
        object.set(name, createValue(name, field.getValue()));
      }
    }
    return object;
  }

  private ArrayNode createArray(String name, JsonNode schema, int length) {
    return JSON.arrayNode()
        .addAll(
            Stream.generate(() -> createValue(name, schema.get("items"))).limit(length).toList());
  }

  private long drawNumber(String name) {
    return switch (name) {
      case "ttl_ms", "processing_timeout_ms" -> 1_000;
      case "token", "version", "if_version" -> values.drawIndex();
      case "Tenure-First-Attempt-Ms" -> System.currentTimeMillis();
      default -> 1 + values.drawInt(30);
    };
  }

  private String drawText(String name) {
    return switch (name) {
      case "prefix", "prefixes" -> values.drawPrefix();
      case "lease" -> Long.toString(values.drawLeaseId());
      case "wait_id", "receipt" -> values.drawLeaseId() + "-" + values.drawIndex();
      case "consumer", "short_ids" -> values.drawBoolean(0.8) ? FieldValues.CONSUMER_NAME : "other";
      case "from" -> values.drawElement(List.of("earliest", "snapshot", "2020-01-01T00:00:00Z"));
      case "cursor", "Last-Event-ID" -> cursor;
      case "kinds" -> "put,lock_grant";
      case "partitions" -> "0-" + values.getPartition();
      case "id" -> values.getPartition() + "." + values.drawIndex() + ".kYQ";
      case "Idempotency-Key" -> Integer.toString(values.drawInt(20));
      case "Tenure-Release-Secret" -> "0123456789abcdef";
      case "value", "value_base64" -> "1234";
      default -> values.drawKey();
    };
  }

  private static Stream<Route> listRoutes(String path, JsonNode item) {
    return item.propertyStream()
        .filter(entry -> entry.getValue().isObject())
        .map(
            entry ->
                new Route(
                    entry.getKey().toUpperCase(Locale.ROOT),
                    path,
                    Stream.of(item, entry.getValue())
                        .flatMap(owner -> owner.path("parameters").valueStream())
                        .map(OpenApi::resolveReference)
                        .toList(),
                    findBodySchema(
                        OpenApi.resolveReference(entry.getValue().path("requestBody")))));
  }

  private static JsonNode findBodySchema(JsonNode requestBody) {
    return requestBody.at("/content").has("application/octet-stream")
        ? JSON.objectNode().put("type", "string")
        : requestBody.at("/content/application~1json/schema");
  }
}
