package io.tenure.cli.data;

import io.tenure.cli.common.Libc;
import io.tenure.client.Change;
import io.tenure.storage.disk.FileStatus;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;

/** Prints changes to standard output. */
final class OutputSink implements ChangeSink {
  private static final int FLUSH_CHARACTERS = 8192;
  private static final Path OUTPUT_PATH = Libc.getDescriptorPath(1);

  private final ClientCommand command;
  private final boolean regularFile = FileStatus.isRegularFile(OUTPUT_PATH);
  private boolean syncFailed;

  /** Refuses to save a cursor for a pipe or socket, whose reader can fail with unread changes. */
  OutputSink(ClientCommand command, boolean savesCursor) throws IOException {
    this.command = command;
    if (savesCursor && !regularFile && !Libc.isTerminal(1)) {
      throw new IllegalArgumentException(
          "--cursor-file and --consumer need a regular file or a terminal as standard output,"
              + " because a program that fails loses the changes in its pipe; pass the program as"
              + " --exec COMMAND");
    }
    if (savesCursor && regularFile && endsWithPartialLine()) {
      command.printLine(""); // A failed write has left it, and this run repeats its change.
    }
  }

  private static boolean endsWithPartialLine() throws IOException {
    if (!FileStatus.isAccessible(OUTPUT_PATH, AccessMode.READ)) {
      return false;
    }
    try (FileChannel output = FileChannel.open(OUTPUT_PATH)) {
      ByteBuffer lastByte = ByteBuffer.allocate(1);
      return output.read(lastByte, Math.max(0, output.size() - 1)) > 0 && lastByte.get(0) != '\n';
    }
  }

  @Override
  public int deliverChanges(List<Change> changes) throws IOException {
    StringJoiner lines = new StringJoiner("\n");
    int lineCount = 0;
    while (lineCount < changes.size() && lines.length() < FLUSH_CHARACTERS) {
      Change change = changes.get(lineCount++);
      lines.add(
          command.arguments.isJson()
              ? ChangeFormat.formatJson(change)
              : ChangeFormat.formatColumns(change));
    }
    command.printLine(lines);
    return lineCount;
  }

  @Override
  public void syncChanges() throws IOException {
    if (syncFailed) {
      throw new SyncFailedException(
          "standard output could not be synced, so the cursor was not saved");
    }
    if (regularFile) {
      syncFailed = true; // Linux reports lost writes once, so a later success proves nothing.
      FileDescriptor.out.sync();
      syncFailed = false;
    }
  }
}
