package io.tenure.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDirectoryTest {
  @TempDir Path root;

  @Test
  void syncsTheEntryOfAnExistingDirectory(@TempDir Path parent) throws IOException {
    Path events = parent.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      FileSystemDirectory.open(Files.createDirectory(parent.resolve("data")));
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .contains(parent.toString());
  }

  @Test
  void failsToListAnEntryWhoseStatFails() throws IOException {
    Path link = root.resolve("journal-0000000001");
    Files.createSymbolicLink(link, link);
    assertThatThrownBy(FileSystemDirectory.open(root)::listFiles)
        .hasMessageContaining(link.toString());
  }

  @Test
  void takesOnlyAMissingPathForAbsent() throws IOException {
    Path file = Files.createFile(root.resolve("file"));
    assertThat(FileStatus.exists(file)).isTrue();
    assertThat(FileStatus.exists(root.resolve("missing"))).isFalse();
    assertThat(FileStatus.exists(file.resolve("child/grandchild"))).isFalse();
    assertThatThrownBy(() -> FileStatus.exists(root.resolve("x".repeat(300))))
        .isInstanceOf(IOException.class);
  }

  /** Reading {@code /proc/self/mem} at offset 0 fails with EIO. */
  @Test
  void replacesAFileWhoseContentIsUnreadable() throws IOException {
    Path file = Files.createSymbolicLink(root.resolve("identity"), Path.of("/proc/self/mem"));
    FileOperations.replaceFile(file, "identity.tmp", new byte[] {7});
    assertThat(file).hasBinaryContent(new byte[] {7});
  }

  @Test
  void readsAndWritesAtOffsets() throws IOException {
    try (DiskFile file = FileSystemDirectory.open(root.resolve("a/b")).openFile("segment")) {
      file.write(2, ByteBuffer.wrap(new byte[] {9, 1, 2, 3}).position(1));
      file.truncate(4);
      file.sync();
      byte[] content = new byte[4];
      file.read(1, ByteBuffer.wrap(content).position(1));
      assertThat(content).containsExactly(0, 0, 1, 2);
      assertThatThrownBy(() -> file.read(2, ByteBuffer.allocate(3)))
          .isInstanceOf(EOFException.class)
          .hasMessageEndingWith("segment has 4 bytes; cannot read offsets 2 to 5");
    }
  }

  @Test
  void deletesAnUnusedFileWithoutShorteningItsOtherLinks() throws IOException {
    Directory directory = FileSystemDirectory.open(root);
    Files.write(root.resolve("single"), new byte[5 << 20]);
    Files.createLink(root.resolve("copy"), Files.write(root.resolve("linked"), new byte[5 << 20]));

    directory.deleteUnusedFile("single");
    directory.deleteUnusedFile("linked");
    directory.deleteUnusedFile("absent");

    assertThat(directory.listFiles()).containsExactly("copy");
    assertThat(root.resolve("copy")).hasSize(5 << 20);
  }

  @Test
  void evictsAFileWithoutChangingOrCreatingIt() throws IOException {
    Directory directory = FileSystemDirectory.open(root);
    Files.writeString(root.resolve("present"), "content");

    directory.evictFile("present");
    directory.evictFile("absent");

    assertThat(directory.listFiles()).containsExactly("present");
    assertThat(root.resolve("present")).hasContent("content");
  }

  @Test
  void keepsOpenFileUsableAfterRenameAndDelete() throws IOException {
    Directory directory = FileSystemDirectory.open(root);
    directory.openFile("c").close();
    directory.openFile("b").close();
    try (DiskFile file = directory.openFile("a")) {
      directory.renameFile("a", "c");
      file.write(0, ByteBuffer.allocate(7));
      directory.sync();
      assertThat(directory.listFiles()).containsExactly("b", "c");
      assertThat(root.resolve("c")).hasSize(7);

      directory.deleteFile("c");
      directory.deleteFile("absent");
      assertThat(directory.listFiles()).containsExactly("b");
      assertThat(file.getSize()).isEqualTo(7);
    }
  }

  /** The first page of a process is not mapped, so reading it fails with EIO. */
  @Test
  void distinguishesFailedReadFromDamage() throws IOException {
    NativeCalls.disableMessageTranslation();
    try (DiskFile file = FileSystemFile.openForReading(Path.of("/proc/self/mem"))) {
      assertThatThrownBy(() -> file.read(8, ByteBuffer.allocate(8)))
          .isInstanceOf(UnreadableDataException.class)
          .hasMessageStartingWith("file /proc/self/mem is unreadable between offsets 8 and 16");
    }
  }

  @Test
  void refusesToSyncDirectoryThatWasReplaced() throws IOException {
    Directory directory = FileSystemDirectory.open(root.resolve("data"));
    Files.move(root.resolve("data"), root.resolve("hidden"));
    Files.createDirectory(root.resolve("data"));
    assertThatThrownBy(directory::sync).hasMessageContaining("no longer the directory");
  }
}
