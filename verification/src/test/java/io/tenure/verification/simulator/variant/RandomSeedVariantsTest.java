package io.tenure.verification.simulator.variant;

import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the random campaign, without any scenario, finds a violation of each property. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class RandomSeedVariantsTest {
  /**
   * Far above the few seeds that a variant needs, so that any change of the product may shift them.
   */
  private static final int MAX_SEED_COUNT = 400;

  @TempDir Path outputDirectory;

  static Stream<Arguments> listCases() {
    return RandomSeedVariants.listCases().stream()
        .map(testCase -> arguments(testCase.variant(), testCase.invariant()));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void catchesVariant(BrokenVariant variant, String invariant) throws Exception {
    variant.compileClasses(outputDirectory);
    try (VariantClassLoader loader = new VariantClassLoader(outputDirectory)) {
      for (int seed = 0; seed < MAX_SEED_COUNT; seed++) {
        String message = loader.runSeed(seed).map(Throwable::getMessage).orElse("");
        if (message.startsWith(invariant + ":")) {
          System.out.printf("%s%n  %s%n", variant, message);
          return;
        }
      }
    }
    fail("%s did not catch '%s' in %d seeds", invariant, variant, MAX_SEED_COUNT);
  }
}
