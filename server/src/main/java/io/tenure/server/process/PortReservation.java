package io.tenure.server.process;

import io.tenure.runtime.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Free loopback TCP ports that no other reservation on this machine can select, even while the
 * servers that use them are down. The lock on a port is a UDP socket with the same number.
 */
public final class PortReservation implements AutoCloseable {
  /** Below the ephemeral range, where an outbound connection could take a stopped server's port. */
  private static final int FIRST_BASE_PORT = 11_000;

  private static final int BASE_PORT_COUNT = 4_000;

  private final int basePort;
  private final List<DatagramSocket> locks = new ArrayList<>();

  private PortReservation(int basePort) {
    this.basePort = basePort;
  }

  /** Selects a base port, and reserves the port at each of {@code offsets} from it. */
  public static PortReservation reservePorts(int... offsets) throws IOException {
    int firstIndex = new SplittableRandom().nextInt(BASE_PORT_COUNT);
    for (int i = 0; i < BASE_PORT_COUNT; i++) {
      PortReservation reservation =
          new PortReservation(FIRST_BASE_PORT + (firstIndex + i) % BASE_PORT_COUNT);
      if (reservation.tryLockPorts(offsets)) {
        return reservation;
      }
    }
    throw new BindException(
        "no base port from %d to %d has free ports at the offsets %s"
            .formatted(
                FIRST_BASE_PORT, FIRST_BASE_PORT + BASE_PORT_COUNT - 1, Arrays.toString(offsets)));
  }

  public Address getAddress(int offset) {
    return new Address("127.0.0.1", basePort + offset);
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
  }

  private boolean tryLockPorts(int[] offsets) throws IOException {
    try {
      for (int offset : offsets) {
        locks.add(new DatagramSocket(basePort + offset, InetAddress.getLoopbackAddress()));
        Ports.checkAvailable(getAddress(offset));
      }
      return true;
    } catch (BindException | ConfigurationException exception) {
      close();
      return false;
    }
  }
}
