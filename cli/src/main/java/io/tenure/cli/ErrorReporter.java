package io.tenure.cli;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.OutputException;
import io.tenure.client.TenureException;
import io.tenure.runtime.MalformedDataException;
import io.tenure.server.raft.GroupException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a failed command's error and selects its exit code. */
final class ErrorReporter {
  /** The JDK gives these errors of a path the same class as a full or failing disk. */
  private static final List<String> INVALID_PATH_REASONS =
      List.of("Not a directory", "Is a directory", "File name too long", "Too many levels");

  private ErrorReporter() {}

  static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    PrintWriter errorWriter = command.getErr();
    errorWriter.println("error: " + exception.getMessage());
    if (exception instanceof UnmatchedArgumentException unmatched
        && unmatched.isUnknownOption()
        && !command.getSubcommands().isEmpty()) {
      errorWriter.printf(
          "Options follow the command: %s COMMAND %s%n",
          command.getCommandSpec().qualifiedName(), unmatched.getUnmatched().getFirst());
    } else if (!UnmatchedArgumentException.printSuggestions(exception, errorWriter)
        && !command.getSubcommands().isEmpty()) {
      command.usage(errorWriter);
    } else {
      errorWriter.printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    }
    return ExitCodes.INVALID_INPUT;
  }

  static int reportFailure(Throwable failure, PrintWriter errorWriter) {
    if (failure.getCause() != null
        && (failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException)) {
      return reportFailure(failure.getCause(), errorWriter);
    }
    if (failure instanceof OutputException output && output.isBrokenPipe()) {
      return ExitCodes.BROKEN_PIPE;
    }
    errorWriter.println("error: " + describeFailure(failure));
    return switch (failure) {
      case CommandException exception -> exception.getExitCode();
      case TenureException exception -> getExitCode(exception.getCode());
      case GroupException exception ->
          getExitCode(TenureException.Code.valueOf(exception.getCode().name()));
      case IllegalArgumentException _,
          MalformedDataException _,
          NoSuchFileException _,
          AccessDeniedException _,
          FileAlreadyExistsException _,
          NotDirectoryException _ ->
          ExitCodes.INVALID_INPUT;
      case FileSystemException exception
          when INVALID_PATH_REASONS.stream()
              .anyMatch(String.valueOf(exception.getReason())::startsWith) ->
          ExitCodes.INVALID_INPUT;
      case IOException _ -> ExitCodes.UNAVAILABLE;
      default -> {
        failure.printStackTrace(errorWriter);
        yield ExitCodes.UNAVAILABLE;
      }
    };
  }

  private static int getExitCode(TenureException.Code code) {
    return switch (code) {
      case CONDITION_FAILED, LOCK_HELD, STALE_TOKEN, LEASE_NOT_FOUND, CURSOR_EXPIRED ->
          ExitCodes.CONDITION_FAILED;
      case INVALID_ARGUMENT, WRONG_CLUSTER, UNSUPPORTED_VERSION -> ExitCodes.INVALID_INPUT;
      case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN, DISK_FULL, CLIENT_CLOSED ->
          ExitCodes.UNAVAILABLE;
      case NOT_AUTHORIZED -> ExitCodes.NOT_AUTHORIZED;
    };
  }

  private static String describeFailure(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    return switch (failure) {
      case NoSuchFileException _ -> message + ": no such file or directory";
      case AccessDeniedException _ -> message + ": permission denied";
      case FileAlreadyExistsException _ -> message + ": file exists";
      case NotDirectoryException _ -> message + ": not a directory";
      default -> message;
    };
  }
}
