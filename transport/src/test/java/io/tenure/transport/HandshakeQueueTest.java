package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakeQueueTest {
  private final NettyEventLoop loop = NettyEventLoop.start("test");
  private final HandshakeQueue queue = new HandshakeQueue(loop);
  private final OutboundHandshakes outbound = new OutboundHandshakes(loop, queue);
  private final BlockingQueue<String> steps = new LinkedBlockingQueue<>();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void acceptsNewHandshakesAfterAllOtherSteps() throws InterruptedException {
    loop.execute(
        () -> {
          queue.addStep(() -> steps.add("inbound"), /* handshakeStarted= */ false);
          queue.addOutboundStart(() -> steps.add("outbound"));
          queue.addStep(() -> steps.add("started"), /* handshakeStarted= */ true);
        });

    assertThat(List.of(steps.take(), steps.take(), steps.take()))
        .containsExactly("started", "outbound", "inbound");
  }

  @Test
  void givesHandshakesHalfOfTheTimeOfLongIterations() throws InterruptedException {
    AtomicLong clockMillis = new AtomicLong();
    try (NettyEventLoop busyLoop =
        NettyEventLoop.start("busy", () -> clockMillis.get() * 1_000_000, exception -> {})) {
      HandshakeQueue busyQueue = new HandshakeQueue(busyLoop);
      BlockingQueue<Long> endMillis = new LinkedBlockingQueue<>();
      busyLoop.execute(
          new Runnable() {
            @Override
            public void run() {
              if (clockMillis.addAndGet(20) == 20) {
                for (int index = 0; index < 100; index++) {
                  busyQueue.addStep(clockMillis::incrementAndGet, /* handshakeStarted= */ false);
                }
                busyQueue.addStep(
                    () -> endMillis.add(clockMillis.get()), /* handshakeStarted= */ false);
              }
              busyLoop.enqueueTask(this);
            }
          });

      assertThat(endMillis.take()).isBetween(200L, 300L);
    }
  }

  @Test
  void startsAPriorityConnectionBeforeTheWaitingOnes() throws InterruptedException {
    loop.execute(
        () -> {
          NettyConnection first = addAttempt("feed", false);
          for (int index = 1; index < 100; index++) {
            addAttempt("feed", false);
          }
          addAttempt("renewals", true);
          first.close();
        });

    for (int index = 0; index < OutboundHandshakes.MAX_HANDSHAKES_PER_ADDRESS; index++) {
      assertThat(steps.take()).isEqualTo("feed");
    }
    assertThat(steps.take()).isEqualTo("renewals");
  }

  private NettyConnection addAttempt(String name, boolean hasPriority) {
    NettyConnection connection = new NettyConnection(loop, new SharedBuffers(), new ArrayDeque<>());
    if (hasPriority) {
      connection.prioritizeInput();
    }
    outbound.addAttempt(new Address("127.0.0.1", 1), connection, () -> steps.add(name));
    return connection;
  }
}
