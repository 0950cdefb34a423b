package io.tenure.core.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.ClientCall;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/** An attempt whose request and result pass through their codecs. */
final class FakeCall implements ClientCall {
  String principal = "";
  boolean expired;
  Result result;
  Runnable resultListener = () -> {};

  private final Request request;

  FakeCall(
      long clientId,
      long sequence,
      long firstIncompleteSequence,
      int attempt,
      Operation operation) {
    ByteWriter writer = new ByteWriter();
    new Request(
            clientId, sequence, firstIncompleteSequence, attempt, 0, 1, Long.MAX_VALUE, operation)
        .encode(writer);
    request = Request.decode(new ByteReader(writer.toByteArray()));
  }

  @Override
  public Request getRequest() {
    return request;
  }

  @Override
  public String getPrincipal() {
    return principal;
  }

  @Override
  public boolean isExpired() {
    return expired;
  }

  @Override
  public void sendResult(Result sentResult) {
    assertThat(result).as("earlier result of the same attempt").isNull();
    ByteWriter writer = new ByteWriter();
    sentResult.encode(writer);
    result = Result.decode(new ByteReader(writer.toByteArray()));
    resultListener.run();
  }
}
