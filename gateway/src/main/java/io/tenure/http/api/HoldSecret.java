package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.http.server.Exchange;
import io.tenure.protocol.request.ReleaseSecret;
import org.jspecify.annotations.Nullable;

/**
 * The release secret of a request (R20).
 *
 * @param generatedText the secret's text if a server has chosen it, so that the response must
 *     return it
 */
record HoldSecret(ReleaseSecret value, @Nullable String generatedText) {
  /** It is a header, because proxies log URLs. */
  private static final String HEADER = "Tenure-Release-Secret";

  /** Returns the secret in the request's header, which may be none. */
  static HoldSecret readHeader(Exchange exchange) {
    String text = exchange.getHeader(HEADER);
    return new HoldSecret(
        text.isEmpty() ? ReleaseSecret.NONE : ReleaseSecret.parseText(HEADER, text), null);
  }

  /** Returns the secret of a lease that the request creates. All its attempts get the same. */
  static HoldSecret createForLease(Exchange exchange) {
    return exchange.getHeader(HEADER).isEmpty()
        ? fromGeneratedText(exchange.deriveCallSecret())
        : readHeader(exchange);
  }

  static HoldSecret fromGeneratedText(String text) {
    return new HoldSecret(ReleaseSecret.fromText(text), text);
  }

  /** Returns the text of the secret of {@link #createForLease}. */
  String getText(Exchange exchange) {
    return generatedText != null ? generatedText : exchange.getHeader(HEADER);
  }

  ObjectNode addToResponse(ObjectNode json) {
    return generatedText == null ? json : json.put("release_secret", generatedText);
  }
}
