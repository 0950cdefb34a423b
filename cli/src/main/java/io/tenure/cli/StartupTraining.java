package io.tenure.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;

/**
 * Loads the classes that a client command needs. {@link CreateCacheCommand} runs this to create the
 * JVM's ahead-of-time cache, which shortens every later start.
 */
public final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    TenureCommand.createCommandLine().execute("--help");
    System.out.println(new ObjectMapper().writeValueAsString(Map.of("key", List.of(1L))));
    // The socket never answers, so the call ends with a timeout.
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      String endpoint =
          new Address(server.getInetAddress().getHostAddress(), server.getLocalPort()).toString();
      TenureCommand.createCommandLine()
          .execute("get", "key", "--endpoints", endpoint, "--timeout", "500ms");
    }
  }
}
