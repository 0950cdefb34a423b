package io.tenure.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.PrintStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** A test JVM. It answers each class name that its {@link Worker} sends with a result. */
final class WorkerMain {
  private WorkerMain() {}

  /** The arguments are the path of the worker's socket, and the report directory. */
  static void main(String[] arguments) {
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(arguments[0]))) {
      DataInputStream input = new DataInputStream(Channels.newInputStream(channel));
      ObjectOutputStream output = new ObjectOutputStream(Channels.newOutputStream(channel));
      while (true) {
        output.writeObject(runClass(input.readUTF(), Path.of(arguments[1])));
        output.flush();
      }
    } catch (EOFException endOfRequests) {
      // A test may have left threads that would keep the JVM running.
      System.exit(0);
    } catch (Throwable failure) {
      failure.printStackTrace();
      System.exit(1);
    }
  }

  private static ClassResult runClass(String className, Path reportDirectory) throws IOException {
    PrintStream standardOutput = System.out;
    PrintStream standardError = System.err;
    ResultListener listener = new ResultListener(className);
    try (PrintStream log =
        new PrintStream(reportDirectory.resolve(className + "-output.txt").toFile(), UTF_8)) {
      System.setOut(log);
      System.setErr(log);
      LauncherDiscoveryRequestBuilder request =
          LauncherDiscoveryRequestBuilder.request().selectors(selectClass(className));
      if (Boolean.getBoolean("fast")) {
        request.filters(TagFilter.excludeTags("slow"));
      }
      LauncherFactory.create().execute(request.build(), listener);
    } finally {
      System.setOut(standardOutput);
      System.setErr(standardError);
      // An interrupt would close the channel.
      Thread.interrupted();
    }
    return listener.createResult();
  }
}
