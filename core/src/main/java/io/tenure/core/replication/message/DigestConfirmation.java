package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Returns a report that all replicas have confirmed. Its own frame type tells it from the reports
 * of the opposite direction, which may share the connection.
 */
public record DigestConfirmation(DigestReport report) implements Message {
  @Override
  public int getType() {
    return FrameTypes.DIGEST_CONFIRMATION;
  }

  @Override
  public void encode(ByteWriter writer) {
    report.encode(writer);
  }
}
