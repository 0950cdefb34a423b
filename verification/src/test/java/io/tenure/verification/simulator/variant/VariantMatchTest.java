package io.tenure.verification.simulator.variant;

import static io.tenure.verification.simulator.variant.VariantMatchCheck.findMismatches;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class VariantMatchTest {
  @Test
  void matchesEveryVariant() {
    assertThat(findMismatches(VariantMatchCheck.listAllVariants())).isEmpty();
  }

  @Test
  void reportsMissingTextSourceFileAndScenario() {
    BrokenVariant variant = new BrokenVariant("example", "EvictionTest.evictsPausedSecondary");
    assertThat(
            findMismatches(
                List.of(
                    variant.replaceSource("core.replication.Secondary", "absent text", ""),
                    variant.replaceSource("core.AbsentClass", "class", ""),
                    new BrokenVariant("example", "EvictionTest.absentMethod"))))
        .satisfiesExactly(
            mismatch -> assertThat(mismatch).contains("'absent text' occurs 0 times"),
            mismatch -> assertThat(mismatch).contains("AbsentClass.java"),
            mismatch -> assertThat(mismatch).contains("has no 'void absentMethod()'"));
  }
}
