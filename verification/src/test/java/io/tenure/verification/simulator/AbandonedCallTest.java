package io.tenure.verification.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node waits 2 s for its reads, which have no deadline on the primary's clock. */
class AbandonedCallTest {
  private static final long NO_DEADLINE_MILLIS = Long.MAX_VALUE / 2;
  private static final int GET_COUNT = 100;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 1);

  @Test
  void refusesGetsOfANodeThatWereQueuedBeyondItsTimeout() {
    assertThat(queueGets(NO_DEADLINE_MILLIS, Duration.ofSeconds(3)).getLast())
        .isInstanceOf(Result.Failure.class);
  }

  @Test
  void answersGetsOfANodeThatWereQueuedBriefly() {
    assertThat(queueGets(NO_DEADLINE_MILLIS, Duration.ofSeconds(1)))
        .hasOnlyElementsOfType(Result.Found.class);
  }

  @Test
  void answersGetsOfAClientThatWereQueuedAsLong() {
    assertThat(queueGets(/* deadlineMillis= */ 0, Duration.ofSeconds(3)))
        .hasOnlyElementsOfType(Result.Found.class);
  }

  /** Sends gets behind responses that are unread for {@code delay}, and returns their results. */
  private List<Result> queueGets(long deadlineMillis, Duration delay) {
    cluster.awaitResult(cluster.connectClient().getApi().putAsync("key", "v".repeat(500_000)));
    RawConnection connection =
        new RawConnection(cluster, cluster.getPrimary(0).getAddress(), Role.CLIENT, Member.NONE);
    connection.setReading(false);
    long primaryEpoch = cluster.getConfig(0).primaryEpoch();
    Operation get = new Operation.Get("key".getBytes(UTF_8));
    List<Request> requests =
        LongStream.rangeClosed(1, GET_COUNT)
            .mapToObj(
                sequence -> new Request(0, sequence, 0, 1, 0, primaryEpoch, deadlineMillis, get))
            .toList();
    connection.sendFrames(requests.subList(0, GET_COUNT - 1));
    connection.sendFrames(List.of(requests.getLast()));
    cluster.runFor(delay);
    connection.setReading(true);
    List<byte[]> bodies = connection.getBodies(FrameTypes.RESPONSE);
    cluster.runUntil(() -> bodies.size() == GET_COUNT);
    return bodies.stream().map(body -> Response.decode(new ByteReader(body)).result()).toList();
  }
}
