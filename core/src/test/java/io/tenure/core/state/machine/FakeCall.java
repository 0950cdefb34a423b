package io.tenure.core.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.Caller;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.state.ClientCall;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WriteOrder;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/** An attempt whose request and result pass through their codecs. */
final class FakeCall implements ClientCall {
  Caller caller = new MemoryBudget(1L << 40).getOwnCaller();

  /** Above every discard floor. */
  static final CallOrigin RECENT_ORIGIN = new CallOrigin(Long.MAX_VALUE, 0);

  String principal = "";
  boolean expired;
  boolean connected = true;
  Result result;
  Runnable resultListener = () -> {};

  private final Request request;

  FakeCall(
      long clientId,
      long sequence,
      long firstIncompleteSequence,
      int attempt,
      Operation operation) {
    this(
        new Request(
            clientId,
            sequence,
            firstIncompleteSequence,
            attempt,
            0,
            1,
            Long.MAX_VALUE,
            operation,
            WriteOrder.UNORDERED,
            0,
            RECENT_ORIGIN,
            ClockRange.NONE));
  }

  FakeCall(Request sentRequest) {
    ByteWriter writer = new ByteWriter();
    sentRequest.encode(writer);
    request = Request.decode(new ByteReader(writer.toByteArray()));
  }

  @Override
  public Caller getCaller() {
    return caller;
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
  public boolean isConnected() {
    return connected;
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
