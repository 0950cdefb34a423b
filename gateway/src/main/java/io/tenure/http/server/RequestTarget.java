package io.tenure.http.server;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpRequest;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request's decoded path and query. The path is not normalized, because it may end in a key. */
record RequestTarget(String path, ObjectNode query) {
  /** A parsed parameter takes over 100 bytes of heap, however short it is. */
  private static final int MAX_PARAMETER_COUNT = 100;

  private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?is)https?://([^/?]*)/?(.*)");

  /** Rewrites an absolute-form target, whose authority replaces {@code Host} (RFC 9112, 3.2.2). */
  static void convertToOriginForm(HttpRequest request) {
    Matcher parts = ABSOLUTE_FORM.matcher(request.uri());
    if (parts.matches()) {
      request.setUri("/" + parts.group(2)).headers().set("Host", parts.group(1));
    }
  }

  static RequestTarget parse(String uri) {
    int queryIndex = uri.indexOf('?');
    ObjectNode query = Json.createObject();
    if (queryIndex >= 0) {
      // Sorted, so that the order of parameters does not change an idempotency key's request id.
      for (String pair :
          Arrays.stream(uri.substring(queryIndex + 1).split("&", -1))
              .filter(part -> !part.isEmpty())
              .sorted()
              .toList()) {
        String[] parts = pair.split("=", 2);
        String name = decodeComponent(parts[0]);
        if (query.has(name)) {
          throw new IllegalArgumentException("parameter '%.100s' appears twice".formatted(name));
        }
        if (query.size() == MAX_PARAMETER_COUNT) {
          throw new IllegalArgumentException(
              "the query has over %d parameters".formatted(MAX_PARAMETER_COUNT));
        }
        query.put(name, parts.length == 1 ? "" : decodeComponent(parts[1]));
      }
    }
    return new RequestTarget(
        decodeComponent((queryIndex < 0 ? uri : uri.substring(0, queryIndex)).replace("+", "%2B")),
        query);
  }

  /** Refuses invalid UTF-8, because its replacement would merge distinct keys. */
  private static String decodeComponent(String text) {
    try {
      byte[] bytes =
          URLDecoder.decode(text, StandardCharsets.ISO_8859_1)
              .getBytes(StandardCharsets.ISO_8859_1);
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "'%.100s' in the URL is not percent-encoded UTF-8".formatted(text), exception);
    }
  }
}
