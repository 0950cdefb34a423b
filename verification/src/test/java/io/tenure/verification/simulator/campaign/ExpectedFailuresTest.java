package io.tenure.verification.simulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * The README's known issues that only the simulator shows. Any change can shift a seed's trace, so
 * a seed that passes does not prove a fix.
 */
class ExpectedFailuresTest {
  @Test
  void managersElectNoLeaderAfterWipe() {
    assertThat(new SeededRun(15_018_684).execute().failure())
        .as("the expected failure of managers_elect_no_leader_after_wipe")
        .hasMessageContaining("'every partition serves' is still false");
  }
}
