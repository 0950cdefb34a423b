package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.PutOptions;
import io.tenure.verification.simulator.FrameRules;
import org.junit.jupiter.api.Test;

/**
 * Without record ages a put with a TTL awaits the members' times, while a prepare can overtake it.
 */
class OvertakenWriteTest extends CrossPartitionScenario {
  @Override
  boolean usesRecordAges() {
    return false;
  }

  @Test
  void delaysPutWithTtlThatPrepareHasOvertaken() {
    FrameRules.Rule times = holdAnswersOfSecondaries(participant);
    var put = other.putAsync(key, "later", PutOptions.defaults().ttl(ofSeconds(60)));
    cluster.runFor(ofMillis(5));
    var write = createWrite().commitWithResultAsync();

    raceWithRule(put, times);

    awaitSuccess(write);
    assertThat(readValue(key)).isEqualTo("later");
  }
}
