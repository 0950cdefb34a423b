package io.tenure.verification.harness;

import io.tenure.cli.local.LocalProcess;
import io.tenure.cli.local.NodeGroupLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The machine of a node, manager or gateway. It reports an exit of the process that no fault
 * explains.
 */
final class ServerHost extends Host {
  private static final int CORRUPTION_STRIDE_BYTES = 4096;

  enum Kind {
    NODE("Registered as node"),
    MANAGER("is current at log index"),
    GATEWAY("is listening on");

    /** What the process logs once it has rejoined. */
    final String startMessage;

    Kind(String startMessage) {
      this.startMessage = startMessage;
    }
  }

  final LocalProcess process;
  final Kind kind;
  private final int nodeCount;
  private final Path backupDirectory;
  private final RunReport report;
  private volatile boolean exitExpected;
  private volatile long logStartOffset;
  private CompletableFuture<?> exitHandler = CompletableFuture.completedFuture(true);

  ServerHost(LocalProcess process, Kind kind, int nodeCount, Path library, RunReport report)
      throws IOException {
    super(
        process.getDataDirectory().getFileName().toString(),
        new FaultShim(
            library,
            library.resolveSibling(process.getDataDirectory().getFileName()),
            process.getDataDirectory()));
    this.process = process;
    this.kind = kind;
    this.nodeCount = nodeCount;
    this.backupDirectory = library.resolveSibling(name).resolve("backup");
    this.report = report;
  }

  boolean isManager() {
    return kind == Kind.MANAGER;
  }

  boolean runsSeveralNodes() {
    return !process.getDataDirectory().equals(process.getDirectory());
  }

  void startProcess() throws IOException {
    exitHandler.join();
    shim.getUndoLog().removeIncompleteRecords();
    logStartOffset = Files.size(process.getLogFile());
    process.start();
    watchExit();
  }

  void watchExit() {
    exitExpected = false;
    exitHandler =
        process
            .getExitCode()
            .thenAccept(
                exitCode -> {
                  if (!exitExpected) {
                    report.addFailure(
                        "%s exited by itself with code %d; see %s"
                            .formatted(name, exitCode, process.getLogFile()));
                  }
                });
  }

  void setExitExpected(boolean expected) {
    exitExpected = expected;
  }

  void killProcess() {
    exitExpected = true;
    process.kill();
  }

  boolean hasLoggedSinceStart(String text) throws IOException {
    return Files.readString(process.getLogFile(), StandardCharsets.ISO_8859_1)
            .indexOf(text, (int) logStartOffset)
        >= 0;
  }

  /** Returns whether a process of several nodes has logged that exit for each of them. */
  boolean hasEveryNodeExited(int exitCode) throws IOException {
    NodeGroupLayout layout = new NodeGroupLayout(process.getDataDirectory());
    for (int index = 0; index < nodeCount; index++) {
      Path directory = layout.getNodeDirectory(index);
      if (!hasLoggedSinceStart(
          "%s exited with code %d".formatted(directory.getFileName(), exitCode))) {
        return false;
      }
    }
    return true;
  }

  void wipeDisk() throws IOException {
    FileTrees.deleteContents(process.getDirectory());
    shim.getUndoLog().markAllSynced();
  }

  /** Copies the disk at one instant, as a volume snapshot would. */
  void takeBackup() throws IOException {
    process.pause();
    FileTrees.copyContents(process.getDirectory(), backupDirectory);
    process.resume();
  }

  void restoreBackup() throws IOException {
    FileTrees.deleteContents(process.getDirectory());
    FileTrees.copyContents(backupDirectory, process.getDirectory());
    FileTrees.deleteContents(backupDirectory);
    shim.getUndoLog().markAllSynced();
  }

  /**
   * Flips one bit in every 4 KiB of every store file, so that no damage stays latent beyond the
   * next start.
   */
  void corruptDisk(RandomGenerator random) throws IOException {
    for (Path file : FileTrees.listTree(process.getDirectory())) {
      if (Files.isRegularFile(file) && !process.getDirectory().equals(file.getParent())) {
        flipBits(file, random);
      }
    }
  }

  private static void flipBits(Path file, RandomGenerator random) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long size = channel.size();
      for (long blockOffset = 0; blockOffset < size; blockOffset += CORRUPTION_STRIDE_BYTES) {
        long offset =
            random.nextLong(blockOffset, Math.min(size, blockOffset + CORRUPTION_STRIDE_BYTES));
        ByteBuffer oneByte = ByteBuffer.allocate(1);
        channel.read(oneByte, offset);
        channel.write(
            oneByte.put(0, (byte) (oneByte.get(0) ^ (1 << random.nextInt(Byte.SIZE)))).flip(),
            offset);
      }
    } catch (NoSuchFileException _) {
      // The running process has deleted it.
    }
  }
}
