package io.tenure.http.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in a lock's queue, with which a caller continues its wait.
 *
 * @param generatedSecret the release secret that the wait's first server chose, or null
 */
record WaitId(long leaseId, long claimId, @Nullable String generatedSecret) {
  private static final Pattern PATTERN =
      Pattern.compile("([1-9][0-9]{0,18})-([1-9][0-9]{0,18})(?:-([0-9a-f]{32}))?");

  static WaitId parse(String text) {
    Matcher fields = PATTERN.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "wait_id is '%.100s'; expected the wait_id of a lock_held error".formatted(text));
    }
    return new WaitId(
        Long.parseLong(fields.group(1)), Long.parseLong(fields.group(2)), fields.group(3));
  }

  String formatText() {
    return leaseId + "-" + claimId + (generatedSecret == null ? "" : "-" + generatedSecret);
  }
}
