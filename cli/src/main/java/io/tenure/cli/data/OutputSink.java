package io.tenure.cli.data;

import io.tenure.cli.common.Libc;
import io.tenure.client.Change;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;

/** Prints changes to standard output. */
final class OutputSink implements ChangeSink {
  private static final int FLUSH_CHARACTERS = 8192;

  private final ClientCommand command;
  private final boolean regularFile = Files.isRegularFile(Path.of("/proc/self/fd/1"));
  private boolean syncFailed;

  /** Refuses to save a cursor for a pipe or socket, whose reader can fail with unread changes. */
  OutputSink(ClientCommand command, boolean savesCursor) {
    this.command = command;
    if (savesCursor && !regularFile && !Libc.isTerminal(1)) {
      throw new IllegalArgumentException(
          "--cursor-file and --consumer need a regular file or a terminal as standard output,"
              + " because a program that fails loses the changes in its pipe; pass the program as"
              + " --exec COMMAND");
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
