package io.tenure.http.server;

import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;

/**
 * Limits the number of a request's headers or trailers. The decoder limits only their bytes, and a
 * header of 2 bytes takes over 100 bytes of heap.
 */
record LimitedHeadersFactory(DefaultHttpHeadersFactory defaults) implements HttpHeadersFactory {
  static final int MAX_HEADER_COUNT = 100;

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders(defaults.getNameValidator(), defaults.getValueValidator()) {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MAX_HEADER_COUNT) {
          throw new TooLongFrameException("it has over %d headers".formatted(MAX_HEADER_COUNT));
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
