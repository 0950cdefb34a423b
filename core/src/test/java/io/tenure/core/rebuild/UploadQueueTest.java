package io.tenure.core.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadQueueTest {
  private final UploadQueue<Integer> queue = new UploadQueue<>();

  @Test
  void oldestUploadsStayActiveUntilTheyEnd() {
    IntStream.range(0, 40).forEach(upload -> queue.addUpload(upload, false));
    queue.addUpload(0, false);
    assertThat(queue.listActiveUploads()).containsExactly(0, 1, 2, 3);

    assertThat(queue.removeUpload(1)).isTrue();
    assertThat(queue.listActiveUploads()).containsExactly(0, 2, 3, 4);
  }

  @Test
  void urgentUploadsGoFirst() {
    IntStream.range(0, 40).forEach(upload -> queue.addUpload(upload, false));
    queue.addUpload(30, true);

    assertThat(queue.listActiveUploads()).containsExactly(30, 0, 1, 2);
  }
}
