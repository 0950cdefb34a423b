package io.tenure.cli.backup;

import io.tenure.runtime.MalformedDataException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The entry that release 0.1.0 kept in a cluster whose restore was incomplete, and so in that
 * cluster's backups. Its value is the manifest of the restored backup. With any other value, the
 * key is an application's.
 */
final class RestoreMarker {
  static final String KEY = "tenure/restore-in-progress";

  private RestoreMarker() {}

  static boolean isMarker(String key, byte @Nullable [] value) {
    if (value == null || !key.equals(KEY)) {
      return false;
    }
    try {
      ChecksummedJson.parseBytes(KEY, value, Manifest.class, /* maxFormatVersion= */ 1);
      return true;
    } catch (MalformedDataException | IOException _) {
      return false;
    }
  }
}
