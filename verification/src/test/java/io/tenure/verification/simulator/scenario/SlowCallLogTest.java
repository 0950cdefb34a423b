package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.tenure.client.LockOptions;
import io.tenure.core.Counters;
import io.tenure.protocol.request.CallType;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** What a node counts and logs of its slow calls. */
class SlowCallLogTest extends RemoteFence {
  private final Logger logger = (Logger) LoggerFactory.getLogger("io.tenure.core.node.SlowCallLog");
  private final Thread testThread = Thread.currentThread();
  private final List<String> lines = new ArrayList<>();
  private final AppenderBase<ILoggingEvent> appender =
      new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
          if (Thread.currentThread().equals(testThread)) {
            lines.add(event.getFormattedMessage());
          }
        }
      };

  @BeforeEach
  void captureLog() {
    appender.start();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
  }

  @AfterEach
  void releaseLog() {
    logger.detachAppender(appender);
    logger.setLevel(null);
  }

  @Test
  void logsStageAndPeerWithEscapedKeyAndNoValue() {
    SimulatedNode secondary = cluster.getSecondaries(keyPartition).getFirst();
    secondary.pause();
    CompletableFuture<Long> put = holder.putAsync(prefix + "{}%s\nforged", "secret");
    var _ = successor.getAsync(key);
    cluster.runFor(ofMillis(40));
    secondary.resume();
    awaitSuccess(put);
    cluster.runFor(STEP);

    assertThat(lines)
        .singleElement()
        .asString()
        .startsWith(
            "Slow write of '%s{}%%s\\x0aforged' in partition %d".formatted(prefix, keyPartition))
        .containsPattern("fence 0.0 ms, load \\d.\\d ms, replication (39|4\\d).\\d ms")
        .containsPattern("peer %s (39|4\\d).\\d ms".formatted(secondary.findInfo().name()))
        .doesNotContain("secret");
  }

  @Test
  void attributesWaitForCheckToFence() {
    FrameRules.Rule answer = queueWrite(() -> holder.putAsync(key, "new", fenced));
    cluster.runFor(ofMillis(30));
    answer.remove();
    cluster.runFor(STEP);

    assertThat(lines)
        .singleElement()
        .asString()
        .startsWith("Slow fenced_write of")
        .containsPattern("fence 3\\d.\\d ms, load 0.0 ms, replication \\d.\\d ms");
  }

  @Test
  void countsEverySlowCallAndLimitsLines() {
    keyPrimary.getDisk().setSyncLatency(ofMillis(30), ofMillis(30));
    for (int count = 0; count < 40; count++) {
      awaitSuccess(holder.putAsync(key, "new"));
    }
    cluster.runFor(ofSeconds(10));

    assertThat(keyPrimary.getCounters().getCount(Counters.Event.SLOW_CALLS)).isEqualTo(40);
    assertThat(keyPrimary.getCounters().getCallHistogram(CallType.WRITE).countSamples())
        .isEqualTo(2);
    assertThat(lines).hasSize(2).last().asString().endsWith("since the last line: 39");
  }

  @Test
  void ignoresWaitForLock() {
    var waiter =
        successor.acquireLockAsync(lockName, LockOptions.defaults().waitUpTo(ofSeconds(5)));
    cluster.runFor(ofSeconds(1));
    awaitSuccess(lock.releaseAsync());
    awaitSuccess(waiter);

    assertThat(cluster.getCount(Counters.Event.SLOW_CALLS)).isZero();
  }
}
