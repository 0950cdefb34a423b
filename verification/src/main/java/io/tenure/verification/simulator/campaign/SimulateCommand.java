package io.tenure.verification.simulator.campaign;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.CommitNotice;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.SimulatedCluster;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code verification/simulate}. */
@Command(
    name = "simulate",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs seeded simulations of a cluster under faults. Exits with 1 if a seed fails.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL_SEEDS = 1_000;

  /** Far above the seconds that the longest correct run takes. */
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(5);

  private final PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);

  @Option(names = "--seeds", paramLabel = "COUNT", description = "The number of consecutive seeds.")
  long seedCount = 1_000;

  @Option(names = "--first-seed", paramLabel = "SEED", description = "The first seed.")
  long firstSeed;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--replay",
      paramLabel = "SEED",
      description = "Runs one seed and prints its trace.")
  @Nullable Long replaySeed;

  @Option(names = "--sites", description = "Runs an active site and its standby.")
  boolean twoSites;

  @Option(names = "--frames", description = "Adds every frame to the trace of --replay.")
  boolean traceFrames;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || threadCount < 1) {
      throw new CommandLine.ParameterException(
          new CommandLine(this),
          "--seeds is %d and --threads is %d; the minimum of each is 1"
              .formatted(seedCount, threadCount));
    }
    LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    logging.reset();
    logging.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.OFF);
    boolean passed =
        replaySeed == null ? runCampaign() : replaySeed(replaySeed, logging.getLogger("io.tenure"));
    return passed ? 0 : 1;
  }

  private boolean runCampaign() throws InterruptedException, ExecutionException {
    SeedSupervisor supervisor =
        new SeedSupervisor(
            seed -> twoSites ? new SitePairRun(seed).execute() : new SeededRun(seed).execute(),
            SEED_TIMEOUT);
    CampaignReport report = new CampaignReport();
    AtomicLong startedCount = new AtomicLong();
    long startNanos = System.nanoTime();
    Callable<Boolean> worker =
        () -> {
          for (long i = startedCount.getAndIncrement();
              i < seedCount;
              i = startedCount.getAndIncrement()) {
            SeedResult result = supervisor.runSeed(firstSeed + i);
            if (result.failure() != null) {
              out.printf("seed %d failed: %s%n", result.seed(), result.failure());
            }
            long finishedCount = report.addResult(result);
            if (finishedCount % PROGRESS_INTERVAL_SEEDS == 0) {
              out.printf("%,d of %,d seeds%n", finishedCount, seedCount);
            }
          }
          return true;
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Boolean> future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        future.get();
      }
    }
    report.printReport(out);
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    out.printf(
        "%,d s elapsed, %,d ms of CPU per seed, largest allocation by %s%n",
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
        cpuTime.toMillis() / seedCount,
        supervisor.getLargestAllocation());
    return report.getFailureCount() == 0;
  }

  private boolean replaySeed(long seed, Logger productLogger) {
    if (twoSites) {
      SitePairRun run = new SitePairRun(seed);
      return replayRun(run.getCluster(), run::execute, productLogger);
    }
    SeededRun run = new SeededRun(seed);
    return replayRun(run.getCluster(), run::execute, productLogger);
  }

  private boolean replayRun(
      SimulatedCluster cluster, Supplier<SeedResult> run, Logger productLogger) {
    cluster.enableTrace(out::println);
    if (traceFrames) {
      cluster
          .getFrameRules()
          .addListener(
              frame ->
                  cluster.addTraceLine(
                      "receives from %s: %s", frame.source(), describeFrame(frame)));
    }
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            cluster.addTraceLine("%s %s", event.getLevel(), event.getFormattedMessage());
          }
        };
    appender.start();
    productLogger.addAppender(appender);
    productLogger.setLevel(Level.DEBUG);
    SeedResult result = run.get();
    if (result.failure() != null) {
      result.failure().printStackTrace(out);
    }
    out.printf(
        "seed %d %s, trace hash %016x%n",
        result.seed(), result.failure() == null ? "passed" : "failed", result.traceHash());
    return result.failure() == null;
  }

  private static Object describeFrame(SimulatedFrame frame) {
    return switch (frame.type()) {
      case FrameTypes.REQUEST -> Request.decode(frame.body());
      case FrameTypes.RESPONSE -> Response.decode(frame.body());
      case FrameTypes.APPEND -> Append.decode(frame.body());
      case FrameTypes.COMMIT_NOTICE -> CommitNotice.decode(frame.body());
      case FrameTypes.ACKNOWLEDGEMENT -> Acknowledgement.decode(frame.body());
      case FrameTypes.TRANSFER_REQUEST -> TransferRequest.decode(frame.body());
      case FrameTypes.FEED_SUBSCRIBE -> FeedSubscribe.decode(frame.body());
      case FrameTypes.FEED_NOTICE -> FeedNotice.decode(frame.body());
      case FrameTypes.MAP_UPDATE -> "map version " + MapUpdate.decode(frame.body()).version();
      default -> "type %d, %d bytes".formatted(frame.type(), frame.body().getRemaining());
    };
  }
}
