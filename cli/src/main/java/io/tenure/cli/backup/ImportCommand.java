package io.tenure.cli.backup;

import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PathArguments;
import io.tenure.cli.common.PlainText;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure import}. */
@Command(
    name = "import",
    description = {
      "Put the keys of JSON lines with key, value or value_base64, and optionally ttl_ms.",
      "Nothing is written unless every line is valid."
    })
public final class ImportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The lines, or - for standard input.")
  String source;

  @Option(
      names = "--overwrite",
      description =
          "Replace existing keys. Otherwise they are kept, and another value exits with 1.")
  boolean overwrite;

  @Mixin ClientArguments arguments;

  @Spec CommandSpec spec;

  private final LongAdder importedCount = new LongAdder();
  private final LongAdder unchangedCount = new LongAdder();
  private final LongAdder conflictCount = new LongAdder();
  private final AtomicReference<String> conflictingKey = new AtomicReference<>("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (FileChannel input = openInput();
        TenureClient client = arguments.connect()) {
      long lineCount = countValidLines(input);
      PartTasks.runTasks(
          1,
          (_, progress) -> loadLines(client, input.position(0), progress),
          spec.commandLine().getErr(),
          count -> "imported %d of %d keys".formatted(count, lineCount));
    }
    spec.commandLine()
        .getOut()
        .println(
            arguments.isJson()
                ? JsonLines.createObject()
                    .put("imported", importedCount.sum())
                    .put("unchanged", unchangedCount.sum())
                    .put("conflicts", conflictCount.sum())
                : "imported %d keys; %d already had their value"
                    .formatted(importedCount.sum(), unchangedCount.sum()));
    if (conflictCount.sum() > 0) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "%d keys, such as '%s', exist with another value and were kept; --overwrite replaces them"
              .formatted(
                  conflictCount.sum(),
                  PlainText.escapeText(Objects.requireNonNull(conflictingKey.get()))));
    }
    return ExitCodes.SUCCESS;
  }

  /** The input is read twice, so a pipe is copied to a temporary file that has no name. */
  private FileChannel openInput() throws IOException {
    boolean standardInput = source.equals("-");
    Path file = standardInput ? Path.of("/dev/stdin") : PathArguments.parsePath(source);
    if (FileStatus.isDirectory(file)) {
      throw new IllegalArgumentException("%s is a directory; expected JSON lines".formatted(file));
    }
    if (!standardInput && FileStatus.isRegularFile(file)) {
      return FileChannel.open(file);
    }
    try (InputStream pipe = standardInput ? System.in : Files.newInputStream(file)) {
      FileChannel copy =
          FileChannel.open(
              Files.createTempFile("tenure-import", ".jsonl"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      pipe.transferTo(Channels.newOutputStream(copy));
      return copy.position(0);
    }
  }

  private long countValidLines(FileChannel input) throws IOException {
    KeyLineReader reader = new KeyLineReader(Channels.newInputStream(input));
    long lineCount = 0;
    while (reader.readKey() != null) {
      lineCount++;
    }
    if (reader.getLeasedKeyCount() > 0) {
      spec.commandLine()
          .getErr()
          .printf("omitted %d keys that are attached to a lease%n", reader.getLeasedKeyCount());
    }
    return lineCount;
  }

  private long loadLines(TenureClient client, FileChannel input, LongAdder progress)
      throws IOException, InterruptedException {
    KeyLineReader reader = new KeyLineReader(Channels.newInputStream(input));
    ChangeLoader loader =
        new ChangeLoader(
            row -> putKey(client, row), arguments.getTimeout(), /* soleWriter= */ false);
    for (KeyChange row = reader.readKey(); row != null; row = reader.readKey()) {
      if (loader.hasPendingChange(row.key())) {
        loader.flushChanges();
      }
      loader.addChange(row);
      progress.increment();
    }
    loader.flushChanges();
    return progress.sum();
  }

  CompletableFuture<Void> putKey(TenureClient client, KeyChange row) {
    PutOptions options = overwrite ? PutOptions.defaults() : PutOptions.defaults().ifAbsent();
    return client
        .putAsync(
            row.key(),
            Objects.requireNonNull(row.value()),
            row.ttlMillis() == 0 ? options : options.ttl(Duration.ofMillis(row.ttlMillis())))
        .thenRun(importedCount::increment)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ConditionFailedException
                    ? compareValue(client, row)
                    : CompletableFuture.failedFuture(failure));
  }

  /** An equal value is no conflict, so that an interrupted import can be repeated. */
  private CompletableFuture<Void> compareValue(TenureClient client, KeyChange row) {
    return client
        .getAsync(row.key())
        .thenCompose(
            stored -> {
              if (stored.isEmpty()) {
                return putKey(client, row); // The key has expired or was deleted since the put.
              }
              if (Arrays.equals(stored.get().value(), row.value())) {
                unchangedCount.increment();
              } else {
                conflictCount.increment();
                conflictingKey.set(row.key());
              }
              return CompletableFuture.completedFuture(null);
            });
  }
}
