package io.tenure.verification.simulator.variant;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Replaces one fragment of a product class's source.
 *
 * @param className the name below {@code io.tenure}, whose first segment selects the module
 * @param original must occur exactly once, ignoring white space
 */
record Substitution(String className, String original, String replacement) {
  Path getSourceFile() {
    String rootPackage = className.substring(0, className.indexOf('.'));
    String module =
        switch (rootPackage) {
          case "http" -> "gateway";
          case "shedlock" -> "integrations/shedlock";
          default -> rootPackage;
        };
    return Path.of("..", module, "src/main/java/io/tenure", className.replace('.', '/') + ".java");
  }

  String applyTo(String source) {
    Matcher matcher =
        Pattern.compile(
                original
                    .chars()
                    .filter(character -> !Character.isWhitespace(character))
                    .mapToObj(character -> Pattern.quote(Character.toString(character)))
                    .collect(Collectors.joining("\\s*")))
            .matcher(source);
    long matchCount = matcher.results().count();
    if (matchCount != 1) {
      throw new IllegalStateException(
          "'%s' occurs %d times in %s; expected 1, so update the variant"
              .formatted(original, matchCount, className));
    }
    return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
  }
}
