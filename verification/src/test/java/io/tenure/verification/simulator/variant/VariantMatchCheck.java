package io.tenure.verification.simulator.variant;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Checks that each variant still matches its sources and names an existing scenario. {@code
 * verification/check-variants} runs this file without a build, so the catalog may use only the JDK.
 */
final class VariantMatchCheck {
  private VariantMatchCheck() {}

  static void main() {
    List<BrokenVariant> variants = listAllVariants();
    List<String> mismatches = findMismatches(variants);
    mismatches.forEach(System.out::println);
    System.out.printf(
        "%d of %d variants match%n", variants.size() - mismatches.size(), variants.size());
    System.exit(mismatches.isEmpty() ? 0 : 1);
  }

  static List<BrokenVariant> listAllVariants() {
    return Stream.concat(
            VariantCatalog.listVariants().stream(),
            RandomSeedVariants.listCases().stream().map(RandomSeedVariants.Case::variant))
        .distinct()
        .toList();
  }

  /** Returns one message for each of {@code variants} that does not match. */
  static List<String> findMismatches(List<BrokenVariant> variants) {
    return variants.stream()
        .flatMap(variant -> findMismatch(variant).map(reason -> variant + ": " + reason).stream())
        .toList();
  }

  private static Optional<String> findMismatch(BrokenVariant variant) {
    try {
      Map<Path, String> sourcesByFile = new HashMap<>();
      for (Substitution substitution : variant.substitutions()) {
        Path file = substitution.getSourceFile();
        String source = sourcesByFile.getOrDefault(file, Files.readString(file));
        sourcesByFile.put(file, substitution.applyTo(source));
      }
      String scenario = variant.scenario();
      String declaration = "void %s()".formatted(scenario.substring(scenario.lastIndexOf('.') + 1));
      return scenario.equals(RandomSeedVariants.SCENARIO)
              || Files.readString(variant.getTestFile()).contains(declaration)
          ? Optional.empty()
          : Optional.of("%s has no '%s'".formatted(variant.getTestFile(), declaration));
    } catch (IOException | IllegalStateException exception) {
      return Optional.of(exception.toString());
    }
  }
}
