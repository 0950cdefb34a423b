package io.tenure.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** A server's handshake with itself in memory, which fails where one with a peer would. */
final class TrialHandshake {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_STEPS = 100;

  private TrialHandshake() {}

  /** With {@code host}, the certificate must also be valid for that name or IP address. */
  static void runHandshake(
      SslContext clientContext, SslContext serverContext, @Nullable String host)
      throws SSLException {
    // Port -1 keeps the session out of the cache.
    SSLEngine client = clientContext.newEngine(ByteBufAllocator.DEFAULT, host, -1);
    SSLEngine server = serverContext.newEngine(ByteBufAllocator.DEFAULT);
    try {
      if (host == null) {
        SSLParameters parameters = client.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(null);
        client.setSSLParameters(parameters);
      }
      ByteBuffer toServer = ByteBuffer.allocate(BUFFER_BYTES);
      ByteBuffer toClient = ByteBuffer.allocate(BUFFER_BYTES);
      ByteBuffer received = ByteBuffer.allocate(BUFFER_BYTES);
      // The handshake is complete once the server has received the client's byte.
      ByteBuffer message = ByteBuffer.allocate(1);
      for (int step = 0; received.position() == 0; step++) {
        if (step == MAX_STEPS) {
          throw new SSLException("it is incomplete after %d steps".formatted(MAX_STEPS));
        }
        advanceEngine(client, message, toServer, toClient, received);
        advanceEngine(server, ByteBuffer.allocate(0), toClient, toServer, received);
      }
    } finally {
      ReferenceCountUtil.release(client);
      ReferenceCountUtil.release(server);
    }
  }

  private static void advanceEngine(
      SSLEngine engine,
      ByteBuffer message,
      ByteBuffer output,
      ByteBuffer input,
      ByteBuffer received)
      throws SSLException {
    engine.unwrap(input.flip(), received);
    input.compact();
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
    engine.wrap(message, output);
  }
}
