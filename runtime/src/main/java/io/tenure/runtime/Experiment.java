package io.tenure.runtime;

import java.nio.file.Files;
import java.nio.file.Path;

/** Switches that a file changes while a benchmark runs. Not for release. */
public final class Experiment {
  public static final long[] VALUES = new long[26];

  private Experiment() {}

  public static long get(char name) {
    return VALUES[name - 'a'];
  }

  public static boolean is(char name) {
    return VALUES[name - 'a'] != 0;
  }

  static {
    String path = System.getenv("TENURE_SWITCHES");
    if (path != null) {
      Thread thread =
          new Thread(
              () -> {
                while (true) {
                  try {
                    long[] values = new long[26];
                    for (String word : Files.readString(Path.of(path)).trim().split(",")) {
                      if (!word.equals("-")) {
                        values[word.charAt(0) - 'a'] =
                            word.length() == 1 ? 1 : Long.parseLong(word.substring(1));
                      }
                    }
                    System.arraycopy(values, 0, VALUES, 0, 26);
                    Thread.sleep(50);
                  } catch (Exception e) {
                    return;
                  }
                }
              },
              "switches");
      thread.setDaemon(true);
      thread.start();
    }
  }
}
