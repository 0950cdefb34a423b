package io.tenure.core.rebuild;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets a node's large snapshots finish a few at a time, urgent ones first. If they all shared the
 * bandwidth, they would all finish last, and each failover would discard the whole progress.
 */
final class UploadQueue<T> {
  static final int MAX_ACTIVE_UPLOADS = 4;

  private final Map<T, Boolean> urgencyByUpload = new LinkedHashMap<>();

  /** Queues {@code upload}, or changes its urgency if it is queued already. */
  void addUpload(T upload, boolean urgent) {
    urgencyByUpload.put(upload, urgent);
  }

  /** Returns whether {@code upload} was queued. */
  boolean removeUpload(T upload) {
    return urgencyByUpload.remove(upload) != null;
  }

  /** Returns the uploads that may send at full speed. */
  List<T> listActiveUploads() {
    List<T> active = new ArrayList<>();
    for (boolean urgent : List.of(true, false)) {
      urgencyByUpload.forEach(
          (upload, uploadUrgent) -> {
            if (uploadUrgent == urgent && active.size() < MAX_ACTIVE_UPLOADS) {
              active.add(upload);
            }
          });
    }
    return active;
  }
}
