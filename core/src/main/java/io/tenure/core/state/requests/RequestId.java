package io.tenure.core.state.requests;

import io.tenure.protocol.request.Request;

/** Identifies all attempts of one call. */
public record RequestId(int partition, long clientId, long sequence) {
  public RequestId(Request request) {
    this(request.partition(), request.clientId(), request.getIdSequence());
  }
}
