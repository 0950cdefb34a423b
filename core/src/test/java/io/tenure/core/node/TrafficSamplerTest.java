package io.tenure.core.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TrafficReport;
import io.tenure.protocol.request.TrafficReport.Count;
import io.tenure.protocol.request.TrafficReport.Kind;
import io.tenure.protocol.request.TrafficReport.Subject;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficSamplerTest {
  private static final Subject CALLER = new Subject(Kind.CALLER, "shop", "10.0.0.1");

  private final TrafficSampler sampler = new TrafficSampler(8, 0);

  @Test
  void countsLightTrafficExactly() {
    countGet(1, "a", CALLER);
    sampler.countRequest(
        1,
        new Operation.Transaction(
            List.of(),
            List.of(
                new Mutation.Delete("a".getBytes(UTF_8)),
                new Mutation.Delete("b".getBytes(UTF_8)))),
        CALLER);
    sampler.countRequest(2, new Operation.ShowLock("a".getBytes(UTF_8)), CALLER);
    countGet(2, "x".repeat(Limits.MAX_KEY_BYTES + 1), CALLER);

    assertThat(sampler.createReport("node", 1, 1).counts())
        .containsExactlyInAnyOrder(
            new Count(new Subject(Kind.KEY, "a", ""), 2),
            new Count(new Subject(Kind.KEY, "b", ""), 1),
            new Count(new Subject(Kind.LOCK, "a", ""), 1),
            new Count(new Subject(Kind.PARTITION, "1", ""), 2),
            new Count(new Subject(Kind.PARTITION, "2", ""), 2),
            new Count(CALLER, 4));
  }

  /** The hot key's period equals the sampling interval, where a fixed stride would fail. */
  @Test
  void findsOnlyTheHotKeyAndCallerAmongAMillionOthers() {
    for (int i = 0; i < 1_024_000; i++) {
      if (i % 32 == 5) {
        countGet(7, "hot", CALLER);
      } else {
        countGet(i % 7, "cold-" + i, new Subject(Kind.CALLER, "worker", "host-" + i));
      }
    }

    TrafficReport report = sampler.createReport("node", 1, 1);
    assertThat(report.requestCount()).isEqualTo(1_024_000);
    assertThat(report.counts())
        .filteredOn(
            count -> count.subject().kind() != Kind.PARTITION || count.subject().name().equals("7"))
        .allSatisfy(
            count -> assertThat(count.requestCount()).isCloseTo(32_000, withinPercentage(10)))
        .map(count -> count.subject().name())
        .containsExactly("hot", "7", "shop");
  }

  @Test
  void forgetsRequestsAfterTwoWindows() {
    countGet(1, "a", CALLER);

    sampler.handleTick(TrafficSampler.WINDOW_NANOS);
    assertThat(sampler.createReport("node", 1, TrafficSampler.WINDOW_NANOS).counts()).hasSize(3);
    sampler.handleTick(2 * TrafficSampler.WINDOW_NANOS);
    assertThat(sampler.createReport("node", 1, 2 * TrafficSampler.WINDOW_NANOS))
        .isEqualTo(new TrafficReport("node", 1, 10_000, 0, List.of()));
  }

  private void countGet(int partition, String key, Subject caller) {
    sampler.countRequest(partition, new Operation.Get(key.getBytes(UTF_8)), caller);
  }
}
