package io.tenure.verification.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Calls one server, and checks each JSON message against the OpenAPI file. Paths may contain
 * braces, and JSON bodies use single quotes.
 */
record ApiClient(HttpClient client, String baseUrl, Map<String, String> headers) {
  static final ObjectMapper MAPPER = new ObjectMapper();

  record Event(String type, JsonNode data, String id) {}

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  ApiClient withHeader(String name, String value) {
    Map<String, String> newHeaders = new HashMap<>(headers);
    newHeaders.put(name, value);
    return new ApiClient(client, baseUrl, newHeaders);
  }

  /** Returns a client whose sequential requests use one new connection. */
  ApiClient withOwnConnection() {
    return new ApiClient(HttpClient.newHttpClient(), baseUrl, headers);
  }

  ApiClient withIdempotencyKey(String key) {
    return withHeader("Idempotency-Key", key)
        .withHeader("Tenure-First-Attempt-Ms", Long.toString(System.currentTimeMillis()));
  }

  HttpResponse<byte[]> sendBytes(String method, String path, byte[] body) {
    return client
        .sendAsync(createRequest(method, path, body), HttpResponse.BodyHandlers.ofByteArray())
        .orTimeout(2, TimeUnit.MINUTES)
        .join();
  }

  String getText(String path) {
    HttpResponse<byte[]> response = sendBytes("GET", path, new byte[0]);
    assertThat(response.statusCode()).isEqualTo(200);
    return new String(response.body(), StandardCharsets.UTF_8);
  }

  int getStatusCode(String path) {
    return sendBytes("GET", path, new byte[0]).statusCode();
  }

  /** Returns the value of a sample such as {@code name{label="value"}}, or NaN if it is absent. */
  double getMetric(String sample) {
    return getText("/metrics")
        .lines()
        .filter(line -> line.startsWith(sample + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(sample.length())))
        .findFirst()
        .orElse(Double.NaN);
  }

  JsonNode getJson(String path) throws IOException {
    return expectSuccess("GET", path, "");
  }

  JsonNode expectSuccess(String method, String path, String body) throws IOException {
    HttpResponse<byte[]> response = sendBytes(method, path, encodeBody(body));
    JsonNode json = MAPPER.readTree(response.body());
    assertThat(response.statusCode()).as("status of %s %s: %s", method, path, json).isEqualTo(200);
    JsonNode operation = OpenApi.findOperation(method, response.uri().getRawPath());
    OpenApi.checkContent(operation.requiredAt("/responses/200"), json);
    if (method.equals("POST")) {
      OpenApi.checkContent(operation.required("requestBody"), MAPPER.readTree(encodeBody(body)));
    }
    return json;
  }

  JsonNode expectError(
      int expectedStatus, String expectedError, String method, String path, String body)
      throws IOException {
    HttpResponse<byte[]> response = sendBytes(method, path, encodeBody(body));
    JsonNode json = MAPPER.readTree(response.body());
    assertThat(response.statusCode() + " " + json.path("error").asText())
        .as("%s %.100s: %s", method, path, json)
        .isEqualTo(expectedStatus + " " + expectedError);
    OpenApi.checkSchema("Error", json);
    return json;
  }

  BufferedReader openEvents(String method, String path, String body) throws Exception {
    var response =
        client.send(
            createRequest(method, path, encodeBody(body)),
            HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);
    return new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8));
  }

  static Event readEvent(BufferedReader reader) throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      String[] field = line.split(": ", 2);
      if (field.length == 2) {
        fields.put(field[0], field[1]);
      } else if (line.isEmpty() && fields.containsKey("data")) {
        Event event =
            new Event(fields.get("event"), MAPPER.readTree(fields.get("data")), fields.get("id"));
        if (event.type.equals("changes")) {
          OpenApi.checkSchema("Changes", event.data);
        }
        return event;
      }
    }
    throw new IOException("the event stream ended");
  }

  private static byte[] encodeBody(String body) {
    return body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  private HttpRequest createRequest(String method, String path, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path.replace("{", "%7B").replace("}", "%7D")))
            .version(HttpClient.Version.HTTP_1_1)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .header("Content-Type", "application/json");
    headers.forEach(request::setHeader);
    return request.build();
  }
}
