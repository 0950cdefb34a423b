package io.tenure.yaml;

import java.io.StringReader;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.AliasEvent;
import org.yaml.snakeyaml.events.CollectionStartEvent;
import org.yaml.snakeyaml.events.DocumentStartEvent;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.NodeEvent;
import org.yaml.snakeyaml.events.ScalarEvent;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;

/**
 * Rejects the YAML features that Jackson would misread: it takes an alias for the anchor's name,
 * and ignores tags, merge keys and later documents.
 */
final class YamlSubset {
  private YamlSubset() {}

  /** Returns options without a size limit, because each kind of file has its own. */
  static LoaderOptions createLoaderOptions() {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(Integer.MAX_VALUE);
    return options;
  }

  /** Throws {@link IllegalArgumentException} for a syntax error or an unsupported feature. */
  static void checkText(String text) {
    var parser = new ParserImpl(new StreamReader(new StringReader(text)), createLoaderOptions());
    int documentCount = 0;
    try {
      while (parser.peekEvent() != null) {
        Event event = parser.getEvent();
        documentCount += event instanceof DocumentStartEvent ? 1 : 0;
        String problem = event instanceof NodeEvent node ? findProblem(node, documentCount) : null;
        if (problem != null) {
          throw new IllegalArgumentException(problem + describeLine(event.getStartMark()));
        }
      }
    } catch (MarkedYAMLException e) {
      throw new IllegalArgumentException(
          e.getProblem() + describeLine(e.getProblemMark()) + describeNoBreakSpace(text), e);
    } catch (YAMLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static @Nullable String findProblem(NodeEvent node, int documentCount) {
    String plainText =
        node instanceof ScalarEvent scalar && scalar.isPlain() ? scalar.getValue() : null;
    String tag =
        switch (node) {
          case ScalarEvent scalar -> scalar.getTag();
          case CollectionStartEvent collection -> collection.getTag();
          default -> null;
        };
    if (documentCount > 1 && !"".equals(plainText)) {
      return "a second YAML document is not supported; remove the '---' before it";
    } else if (node.getAnchor() != null) {
      return "the YAML %s%s is not supported; write each value out, or quote the text"
          .formatted(node instanceof AliasEvent ? "alias *" : "anchor &", node.getAnchor());
    } else if (tag != null) {
      return "the YAML tag '%s' is not supported; remove it, or quote the text".formatted(tag);
    } else if ("<<".equals(plainText)) {
      return "the YAML merge key << is not supported; write each key out";
    }
    return null;
  }

  /** Text that was copied from a web page can hold one in place of a space. */
  private static String describeNoBreakSpace(String text) {
    int index = text.indexOf('\u00a0');
    return index < 0
        ? ""
        : "; line %d has a no-break space".formatted(text.substring(0, index + 1).lines().count());
  }

  private static String describeLine(Mark mark) {
    return " (line %d)".formatted(mark.getLine() + 1);
  }
}
