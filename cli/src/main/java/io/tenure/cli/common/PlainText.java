package io.tenure.cli.common;

import java.io.Console;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Formats output without {@code --json}. Escaping is reversible, and keeps users' data within one
 * column of one line, where it cannot control a terminal.
 */
public final class PlainText {
  private static final HexFormat ESCAPE_FORMAT = HexFormat.of().withPrefix("\\x");

  private PlainText() {}

  public static String escapeText(String text) {
    return escapeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Escapes backslashes and control characters, and every byte above 127 unless {@code bytes} are
   * valid UTF-8.
   */
  public static String escapeBytes(byte[] bytes) {
    boolean utf8 = isUtf8(bytes);
    var charset = utf8 ? StandardCharsets.UTF_8 : StandardCharsets.ISO_8859_1;
    String text = new String(bytes, charset);
    StringBuilder escaped = new StringBuilder(text.length());
    int copiedLength = 0;
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (character == '\\' || isControl(character) || (!utf8 && character > 127)) {
        escaped.append(text.substring(copiedLength, i));
        copiedLength = i + 1;
        switch (character) {
          case '\\' -> escaped.append("\\\\");
          case '\t' -> escaped.append("\\t");
          case '\n' -> escaped.append("\\n");
          default -> ESCAPE_FORMAT.formatHex(escaped, String.valueOf(character).getBytes(charset));
        }
      }
    }
    return copiedLength == 0 ? text : escaped.append(text.substring(copiedLength)).toString();
  }

  /** Includes the Unicode line separators, and the characters that reorder the following text. */
  private static boolean isControl(char character) {
    return Character.isISOControl(character)
        || (character >= 0x2028 && character <= 0x202E)
        || (character >= 0x2066 && character <= 0x2069);
  }

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Prints {@code rows}, the first of which is the header, in left-aligned columns. */
  public static void printTable(PrintWriter out, List<List<?>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    Arrays.setAll(
        widths,
        column ->
            rows.stream().mapToInt(row -> row.get(column).toString().length()).max().orElseThrow());
    for (List<?> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column).toString();
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      out.println(line.toString().stripTrailing());
    }
  }

  public static boolean isTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  public static boolean isUtf8(byte[] bytes) {
    return !StandardCharsets.UTF_8
        .newDecoder()
        .decode(ByteBuffer.wrap(bytes), CharBuffer.allocate(bytes.length), /* endOfInput= */ true)
        .isError();
  }
}
