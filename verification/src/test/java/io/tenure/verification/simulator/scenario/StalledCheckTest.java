package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.protocol.FrameTypes;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R22: a renewal does not wait for an earlier write whose grant check gets no answer. */
class StalledCheckTest extends RemoteFence {
  @Test
  void renewsLeaseWhileAnEarlierWriteIsRetried() {
    Lock localLock =
        cluster.awaitResult(holder.acquireLockAsync(key, LockOptions.ttl(ofSeconds(2))));
    rules.holdFrames(selectAnswers(keyPrimary).or(frame -> frame.type() == FrameTypes.RELAYED_GET));
    CompletableFuture<Long> put = holder.putAsync(key, "new", fenced);
    cluster.runFor(ofSeconds(6));

    assertThat(put).isNotDone();
    assertThat(localLock.isHeld()).isTrue();
  }
}
