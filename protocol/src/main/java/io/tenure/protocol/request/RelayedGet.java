package io.tenure.protocol.request;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;

/**
 * A get, token check or transaction step that the receiver forwards to the partition's primary. It
 * gets a {@link Response}.
 */
public record RelayedGet(Request request) implements Message {
  @Override
  public int getType() {
    return FrameTypes.RELAYED_GET;
  }

  @Override
  public void encode(ByteWriter writer) {
    request.encode(writer);
  }

  public static RelayedGet decode(ByteReader reader) {
    Request request = Request.decode(reader);
    if (!(request.operation() instanceof Operation.Get
        || request.operation() instanceof Operation.CheckToken
        || request.operation() instanceof TransactionStep)) {
      throw new MalformedDataException(
          "relayed operation is %s; expected Get, CheckToken or a transaction step"
              .formatted(request.operation().getClass().getSimpleName()));
    }
    return new RelayedGet(request);
  }
}
