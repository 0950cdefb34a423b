package io.tenure.peers.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CpuSetTest {
  @Test
  void assignsCpusInListOrder() {
    CpuSet cpuSet = CpuSet.parse("0,16,1,17,2,18,3-5");
    assertThat(cpuSet.formatServerCpus(0)).isEqualTo("0,16");
    assertThat(cpuSet.formatServerCpus(2)).isEqualTo("2,18");
    assertThat(cpuSet.formatGeneratorCpus()).isEqualTo("3,4,5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0-5", "9-1", "0-9,", "all"})
  void rejectsInvalidList(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CpuSet.parse(text))
        .withMessageContaining(text);
  }
}
