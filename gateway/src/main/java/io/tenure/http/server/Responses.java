package io.tenure.http.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates responses that a browser neither caches, executes nor shares with another origin. */
final class Responses {
  private static final byte[] NEWLINE = {'\n'};

  /** No header holds a caller's text, so none needs validation. */
  private static final HttpHeadersFactory HEADERS_FACTORY =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private static final HttpHeaders COMMON_HEADERS =
      new DefaultHttpHeaders()
          .add("Cache-Control", "no-store")
          .add("X-Content-Type-Options", "nosniff")
          .add("Cross-Origin-Resource-Policy", "same-origin");

  private Responses() {}

  static FullHttpResponse create(int status, String contentType, ByteBuf content) {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.valueOf(status),
        content,
        createHeaders(contentType).addInt("Content-Length", content.readableBytes()),
        EmptyHttpHeaders.INSTANCE);
  }

  static FullHttpResponse createJson(int status, JsonNode json) {
    return create(status, "application/json", Unpooled.wrappedBuffer(Json.toBytes(json), NEWLINE));
  }

  static FullHttpResponse createError(ApiException failure) {
    return addErrorHeaders(createJson(failure.getError().getStatus(), failure.getBody()), failure);
  }

  /** Explains to a person why the status page is refused. */
  static FullHttpResponse createErrorPage(ApiException failure) {
    String advice =
        switch (failure.getError()) {
          case NOT_AUTHENTICATED ->
              "Reload this page, and enter an admin's access token as the password.";
          case NOT_AUTHORIZED ->
              "Open this page in a private window, and enter an admin's access token as the"
                  + " password.";
          case UNKNOWN_PATH -> "Only nodes serve the status page.";
          default -> "";
        };
    String page =
        """
        <!doctype html>
        <html lang="en"><meta charset="utf-8"><meta name="color-scheme" content="light dark">
        <title>Tenure: no status</title>
        <h1>The status page cannot be shown</h1>
        <p id="error">%s (%s)</p>
        <p>%s</p>
        """
            .formatted(
                escapeHtml(failure.getMessage()), Json.formatConstant(failure.getError()), advice);
    FullHttpResponse response =
        create(
            failure.getError().getStatus(),
            "text/html; charset=utf-8",
            Unpooled.copiedBuffer(page, StandardCharsets.UTF_8));
    response.headers().add("Content-Security-Policy", "default-src 'none'");
    return addErrorHeaders(response, failure);
  }

  private static String escapeHtml(@Nullable String text) {
    return String.valueOf(text).replace("&", "&amp;").replace("<", "&lt;");
  }

  private static FullHttpResponse addErrorHeaders(FullHttpResponse response, ApiException failure) {
    switch (failure.getError()) {
      case NOT_AUTHENTICATED ->
          response
              .headers()
              .add(
                  "WWW-Authenticate",
                  List.of(
                      "Basic realm=\"Tenure: enter an access token as the password\"", "Bearer"));
      case OVERLOADED, UNAVAILABLE -> response.headers().addInt("Retry-After", 1);
      case METHOD_NOT_ALLOWED ->
          response.headers().add("Allow", failure.getBody().path("allow").asText());
      default -> {}
    }
    return response;
  }

  static HttpResponse createEventStream() {
    return new DefaultHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.OK,
        createHeaders("text/event-stream").add("X-Accel-Buffering", "no"));
  }

  private static HttpHeaders createHeaders(String contentType) {
    return HEADERS_FACTORY.newHeaders().add(COMMON_HEADERS).add("Content-Type", contentType);
  }
}
