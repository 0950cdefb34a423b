package io.tenure.cli;

import io.tenure.cli.admin.ConsumerCommand;
import io.tenure.cli.admin.PartitionCommand;
import io.tenure.cli.admin.SiteCommand;
import io.tenure.cli.admin.StatusCommand;
import io.tenure.cli.admin.TopCommand;
import io.tenure.cli.admin.UpgradeCommand;
import io.tenure.cli.backup.BackupCommand;
import io.tenure.cli.backup.ExportCommand;
import io.tenure.cli.backup.ImportCommand;
import io.tenure.cli.backup.RestoreCommand;
import io.tenure.cli.bench.BenchCommand;
import io.tenure.cli.bench.CheckCommand;
import io.tenure.cli.bench.DemoCommand;
import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.OutputException;
import io.tenure.cli.common.PathArguments;
import io.tenure.cli.common.RawArguments;
import io.tenure.cli.data.ClaimCommand;
import io.tenure.cli.data.DeleteCommand;
import io.tenure.cli.data.FeedCommand;
import io.tenure.cli.data.GetCommand;
import io.tenure.cli.data.IncrementCommand;
import io.tenure.cli.data.LeaseCommand;
import io.tenure.cli.data.LockCommand;
import io.tenure.cli.data.PutCommand;
import io.tenure.cli.data.ScanCommand;
import io.tenure.cli.data.TransactionCommand;
import io.tenure.cli.data.WatchCommand;
import io.tenure.cli.security.SecurityCommand;
import io.tenure.cli.server.DevCommand;
import io.tenure.cli.server.GatewayCommand;
import io.tenure.cli.server.HostCommand;
import io.tenure.cli.server.InitCommand;
import io.tenure.cli.server.ManagerCommand;
import io.tenure.cli.server.NodeCommand;
import io.tenure.cli.server.ServerCommand;
import io.tenure.runtime.Address;
import io.tenure.runtime.Release;
import io.tenure.runtime.Units;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The root of the {@code tenure} command. */
@Command(
    name = "tenure",
    description = "A replicated key-value store with locks, leases and a resumable change feed.",
    synopsisSubcommandLabel = "COMMAND",
    exitCodeOnExecutionException = ExitCodes.UNAVAILABLE,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:success",
      "1:not found, condition failed, lock held or stale token",
      "2:invalid input",
      "3:unavailable or outcome unknown",
      "4:not authorized"
    })
public final class TenureCommand {
  private static final Duration SERVER_OUTPUT_TIMEOUT = Duration.ofSeconds(1);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT); // Some locales format numbers with other digits.
    // The TTL keeps its default of 30 s. With less, a node at a new address would get its primaries
    // back while applications still had the old one.
    Security.setProperty("networkaddress.cache.stale.ttl", "86400"); // While DNS is unavailable.
    Security.setProperty("networkaddress.cache.negative.ttl", "1");

    int exitCode = ExitCodes.UNAVAILABLE;
    try {
      Class.forName("java.lang.Shutdown"); // Exiting needs it, also once the metaspace is full.
      CommandLine commandLine = createCommandLine(selectSubcommands(arguments));
      exitCode = commandLine.execute(arguments);
      commandLine.getOut().flush();
      commandLine.getErr().flush();
    } catch (Throwable failure) { // The JVM would exit with 1, which means "not found".
      exitCode = ErrorReporter.reportFailure(failure, createWriter(FileDescriptor.err));
    } finally {
      // The launcher can tell a substitute from the 1 of a JVM that failed.
      System.exit(
          exitCode == ExitCodes.CONDITION_FAILED
              ? Integer.getInteger("tenure.condition.exit.code", exitCode)
              : exitCode);
    }
  }

  /** Not a constant, because a failure of this class's initializer would exit with 1. */
  private static List<Class<?>> listSubcommands() {
    return List.of(
        PutCommand.class,
        GetCommand.class,
        DeleteCommand.class,
        IncrementCommand.class,
        ScanCommand.class,
        TransactionCommand.class,
        ClaimCommand.class,
        LockCommand.class,
        LeaseCommand.class,
        FeedCommand.class,
        WatchCommand.class,
        ConsumerCommand.class,
        DemoCommand.class,
        DevCommand.class,
        BenchCommand.class,
        CheckCommand.class,
        InitCommand.class,
        StatusCommand.class,
        TopCommand.class,
        PartitionCommand.class,
        HostCommand.class,
        NodeCommand.class,
        ManagerCommand.class,
        GatewayCommand.class,
        SiteCommand.class,
        UpgradeCommand.class,
        SecurityCommand.class,
        BackupCommand.class,
        RestoreCommand.class,
        ExportCommand.class,
        ImportCommand.class,
        CreateCacheCommand.class,
        HelpCommand.class);
  }

  /**
   * The JVM replaces the bytes that it cannot decode, so using such an argument would lose them.
   */
  private static void checkArgumentEncoding(ParseResult parseResult) {
    if (parseResult.originalArgs().stream().noneMatch(argument -> argument.contains("\uFFFD"))) {
      return;
    }

    CommandLine command = parseResult.asCommandLineList().getLast();
    int rawCount = command.getCommand() instanceof RawArguments raw ? raw.countRawArguments() : 0;
    Charset charset = ByteStrings.getNativeCharset();
    try {
      List<String> arguments = ByteStrings.readCommandLine();
      for (String argument : arguments.subList(0, arguments.size() - rawCount)) {
        charset.newDecoder().decode(StandardCharsets.ISO_8859_1.encode(argument));
      }
    } catch (IOException exception) {
      throw new ParameterException(
          command,
          "an argument is not valid text in %s; pass a binary value on standard input"
              .formatted(charset),
          exception);
    }
  }

  /** Creates the parser with its converters and error handling. Its output is UTF-8. */
  public static CommandLine createCommandLine() {
    return createCommandLine(listSubcommands());
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new TenureCommand());
    subcommands.forEach(commandLine::addSubcommand);
    commandLine.getCommandSpec().version("tenure " + Release.VERSION);
    return commandLine
        .setExpandAtFiles(false) // A key or value may start with '@'.
        .setPosixClusteredShortOptionsAllowed(false) // Otherwise '-hello' would mean '-h'.
        .setExecutionStrategy(TenureCommand::executeCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .registerConverter(Duration.class, createConverter(Units::parseDuration))
        .registerConverter(Address.class, createConverter(Address::parse))
        .registerConverter(Path.class, createConverter(PathArguments::parsePath))
        .setOut(createWriter(FileDescriptor.out))
        .setErr(createWriter(FileDescriptor.err))
        .setParameterExceptionHandler((exception, _) -> ErrorReporter.reportUsageError(exception))
        .setExecutionExceptionHandler(
            (exception, command, _) -> ErrorReporter.reportFailure(exception, command.getErr()));
  }

  /** Refuses a help option beside arguments, where it may be a script's key or value. */
  private static int executeCommand(ParseResult parseResult) {
    for (ParseResult level = parseResult; level != null; level = level.subcommand()) {
      if (level.isUsageHelpRequested()
          && !(level.matchedPositionals().isEmpty() && level.unmatched().isEmpty())) {
        throw new ParameterException(
            level.commandSpec().commandLine(),
            "-h and --help take no arguments; put -- before an argument that starts with -");
      }
    }
    checkArgumentEncoding(parseResult);
    if (parseResult.asCommandLineList().getLast().getCommand() instanceof ServerCommand) {
      CommandLine root = parseResult.commandSpec().commandLine();
      root.setOut(new PrintWriter(new TimedWriter(root.getOut(), SERVER_OUTPUT_TIMEOUT), true));
      root.setErr(new PrintWriter(new TimedWriter(root.getErr(), SERVER_OUTPUT_TIMEOUT), true));
    }
    int exitCode = new CommandLine.RunLast().execute(parseResult);
    CommandLine command = parseResult.asCommandLineList().getLast();
    return exitCode == ExitCodes.SUCCESS && command.getOut().checkError()
        ? ErrorReporter.reportFailure(new OutputException(), command.getErr())
        : exitCode;
  }

  /**
   * Returns the subcommand that {@code arguments} name, or all if they name none. Building the
   * parsers of all of them would take half of a short command's time.
   */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : listSubcommands()) {
      if (arguments.length > 0
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(subcommand);
      }
    }
    return listSubcommands();
  }

  /** Adapts a parser that throws {@link IllegalArgumentException}, and keeps its message. */
  private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    };
  }

  private static PrintWriter createWriter(FileDescriptor descriptor) {
    return new PrintWriter(new FileOutputStream(descriptor), true, StandardCharsets.UTF_8);
  }
}
