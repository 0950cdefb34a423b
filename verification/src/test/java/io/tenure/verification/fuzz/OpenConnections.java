package io.tenure.verification.fuzz;

import io.tenure.runtime.Address;
import io.tenure.transport.PemFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * TLS connections that each send fixed bytes. Streams and waits never end, so a connection is read
 * only until a number of later ones have been opened.
 */
final class OpenConnections implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 24;

  private static final int SUFFIX_DELAY_COUNT = MAX_CONNECTION_COUNT / 2;

  /** What the last connections get instead. No assertion depends on it. */
  private static final Duration FINAL_READ_TIME = Duration.ofMillis(50);

  private record Exchange(
      Socket socket,
      Runnable suffixSender,
      Thread thread,
      ByteArrayOutputStream response,
      Consumer<byte[]> check) {}

  private final List<Exchange> exchanges = new ArrayList<>();
  private final SSLContext context = SSLContext.getInstance("TLS");

  /** The connections present no certificate if {@code certificateFile} is null. */
  OpenConnections(Path caFile, Path certificateFile) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("authority", readPem(caFile).parseCertificates().getFirst());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    if (certificateFile != null) {
      KeyStore.PrivateKeyEntry key = readPem(certificateFile).parseKeyWithChain();
      store.setKeyEntry("own", key.getPrivateKey(), new char[0], key.getCertificateChain());
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  Socket openSocket(Address address) throws IOException {
    return wrapSocket(new Socket(address.host(), address.port()), address);
  }

  /**
   * Sends {@code request} on a new connection, of which the last {@code suffixLength} bytes follow
   * some connections later. A later call of this or of {@link #close} passes all received bytes to
   * {@code check}.
   */
  void sendBytes(Address address, byte[] request, int suffixLength, Consumer<byte[]> check)
      throws IOException, InterruptedException {
    if (exchanges.size() == MAX_CONNECTION_COUNT) {
      endExchange(exchanges.removeFirst());
    }
    Socket socket = new Socket(address.host(), address.port());
    Socket secure = wrapSocket(socket, address);
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    int suffixOffset = Math.max(0, request.length - suffixLength);
    writeBytes(secure, Arrays.copyOf(request, suffixOffset));
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                secure.getInputStream().transferTo(response);
              } catch (IOException _) {
                // Either side has closed the connection.
              }
            });
    Runnable suffixSender =
        () -> writeBytes(secure, Arrays.copyOfRange(request, suffixOffset, request.length));
    exchanges.add(new Exchange(socket, suffixSender, thread, response, check));
    if (exchanges.size() > SUFFIX_DELAY_COUNT) {
      exchanges.get(exchanges.size() - 1 - SUFFIX_DELAY_COUNT).suffixSender.run();
    }
  }

  @Override
  public void close() throws IOException {
    exchanges.reversed().stream()
        .limit(SUFFIX_DELAY_COUNT)
        .forEach(exchange -> exchange.suffixSender.run());
    try {
      while (!exchanges.isEmpty()) {
        exchanges.getFirst().thread.join(FINAL_READ_TIME);
        endExchange(exchanges.removeFirst());
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException(exception);
    }
  }

  private Socket wrapSocket(Socket socket, Address address) throws IOException {
    socket.setTcpNoDelay(true);
    return context.getSocketFactory().createSocket(socket, address.host(), address.port(), true);
  }

  private static void writeBytes(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException _) {
      // The server may refuse the first bytes before it has read the rest.
    }
  }

  private static void endExchange(Exchange exchange) throws IOException, InterruptedException {
    exchange.socket.close();
    exchange.thread.join();
    exchange.check.accept(exchange.response.toByteArray());
  }

  private static PemFile readPem(Path file) throws IOException {
    return new PemFile(file, Files.readAllBytes(file));
  }
}
