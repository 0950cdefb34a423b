package io.tenure.verification.simulator.variant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the checks can fail, and prints what catches each variant. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class BrokenVariantsTest {
  /** The number of random seeds that are also tried on each variant, for the report only. */
  private static final int SEED_COUNT = Integer.getInteger("tenure.variant.seeds", 0);

  private static final BrokenVariant UNMODIFIED =
      new BrokenVariant("unmodified", "EvictionTest.evictsPausedSecondary");

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @MethodSource("io.tenure.verification.simulator.variant.VariantCatalog#listVariants")
  void catchesVariant(BrokenVariant variant) throws Exception {
    variant.compileClasses(outputDirectory);
    try (VariantClassLoader loader = new VariantClassLoader(outputDirectory)) {
      Optional<Throwable> violation = loader.runScenario(variant.scenario());
      assertThat(violation).as("violation of '%s' in %s", variant, variant.scenario()).isPresent();
      System.out.printf(
          "%s%n  %s: %s%n%s",
          variant,
          variant.scenario(),
          formatViolation(violation.orElseThrow()),
          SEED_COUNT == 0 ? "" : searchSeeds(loader).indent(2));
    }
  }

  @Test
  void passesVariantWithoutDefect() throws Exception {
    UNMODIFIED
        .replaceSource("core.replication.Secondary", "closed=true;", "closed = !false;")
        .compileClasses(outputDirectory);
    try (VariantClassLoader loader = new VariantClassLoader(outputDirectory)) {
      assertThat(loader.runScenario(UNMODIFIED.scenario())).isEmpty();
    }
  }

  @Test
  void rejectsSubstitutionThatDoesNotMatchOnce() {
    Substitution substitution = new Substitution("core.Example", "a + b", "a");
    assertThatThrownBy(() -> substitution.applyTo("a - b")).hasMessageContaining("occurs 0 times");
    assertThatThrownBy(() -> substitution.applyTo("a+b, a +\n b"))
        .hasMessageContaining("occurs 2 times");
  }

  @Test
  void rejectsVariantThatDoesNotCompile() {
    BrokenVariant variant =
        UNMODIFIED.replaceSource("core.replication.Secondary", "closed = true;", "closed = 1;");
    assertThatThrownBy(() -> variant.compileClasses(outputDirectory))
        .hasMessageContaining("does not compile");
  }

  @Test
  void countsNoCrashAsViolation() {
    assertThat(List.of(new NoSuchMethodError(), new NullPointerException()))
        .noneMatch(
            cause -> VariantClassLoader.isViolation(new AssertionError("ProcessFailure", cause)));
  }

  private static String searchSeeds(VariantClassLoader loader) throws ReflectiveOperationException {
    int crashCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Throwable failure = loader.runSeed(seed).orElse(null);
      if (failure != null && VariantClassLoader.isViolation(failure)) {
        return "seed %d: %s".formatted(seed, formatViolation(failure));
      }
      crashCount += failure == null ? 0 : 1;
    }
    return "no violation in %d seeds, of which %d crashed".formatted(SEED_COUNT, crashCount);
  }

  private static String formatViolation(Throwable violation) {
    return "%.160s".formatted(violation.getMessage().strip().replaceAll("\\s+", " "));
  }
}
