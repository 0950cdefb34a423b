package io.tenure.core.peer;

import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Message;
import java.util.function.Consumer;

/** Receives the frames of grant checks (R18) that share the connections of replication. */
public interface GrantFrameHandler {
  /** {@code returnPath} sends a frame back on the query's connection. */
  void onQuery(Member sender, ByteReader body, Consumer<Message> returnPath);

  void onAnswer(ByteReader body);
}
