package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/** Asks a node for a {@link FeedHandOff}, once the stream has no backlog. */
public record FeedHandOffRequest() implements Message {
  @Override
  public int getType() {
    return FrameTypes.FEED_HAND_OFF_REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {}
}
