package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SocketThreadPolicyTest {
  private final SocketThreadPolicy policy = new SocketThreadPolicy(3);

  @Test
  void usesNoThreadBelowSaturationOrForOneBusySample() {
    assertThat(addSamples(100, 0.85, 0)).isZero();
    assertThat(addSamples(1, 1, 0)).isZero();
    assertThat(addSamples(1, 0.1, 0)).isZero();
    assertThat(addSamples(1, 1, 0)).isZero();
  }

  @Test
  void addsThreadsUpToTheLimitWhileTheyAreBusy() {
    assertThat(addSamples(SocketThreadPolicy.SAMPLES_BEFORE_INCREASE, 1, 0)).isEqualTo(2);
    assertThat(addSamples(100, 1, 1.2)).as("only the loop is busy").isEqualTo(2);
    assertThat(addSamples(100, 0.5, 3)).isEqualTo(3);
  }

  @Test
  void removesThreadsOnlyWhileTheRestHaveRoom() {
    addSamples(100, 1, 3);
    assertThat(addSamples(100, 0.2, 0.7)).isEqualTo(2);
    assertThat(addSamples(100, 0.7, 0.5)).isEqualTo(1);
    assertThat(addSamples(SocketThreadPolicy.SAMPLES_BEFORE_DECREASE, 0.45, 0.5)).isZero();
  }

  private int addSamples(int sampleCount, double loopCpus, double threadCpus) {
    int threadCount = 0;
    for (int count = 0; count < sampleCount; count++) {
      threadCount = policy.computeThreadCount(loopCpus, threadCpus);
    }
    return threadCount;
  }
}
