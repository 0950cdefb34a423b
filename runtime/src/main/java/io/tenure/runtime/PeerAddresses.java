package io.tenure.runtime;

import java.util.regex.Pattern;

/**
 * The addresses of callers, as operators see them: {@code IP:PORT}, or {@code IP:PORT via IP} for a
 * caller whose address a gateway or node reported. They are never used for a decision.
 */
public final class PeerAddresses {
  /** An IPv6 address is in brackets, and may have a scope. */
  private static final Pattern SOCKET_ADDRESS = Pattern.compile("[\\w.:%\\[\\]-]{1,64}:\\d{1,5}");

  private static final String SEPARATOR = " via ";

  private PeerAddresses() {}

  /** Returns {@code forwarderAddress} unless {@code callerAddress} has the form {@code IP:PORT}. */
  public static String formatForwarded(String callerAddress, String forwarderAddress) {
    return !callerAddress.isEmpty() && SOCKET_ADDRESS.matcher(callerAddress).matches()
        ? callerAddress + SEPARATOR + getHost(forwarderAddress)
        : forwarderAddress;
  }

  /** Returns the caller's IP address. */
  public static String getHost(String address) {
    int separatorIndex = address.indexOf(SEPARATOR);
    int portIndex =
        address.lastIndexOf(':', separatorIndex < 0 ? address.length() : separatorIndex);
    return address.substring(0, Math.max(0, portIndex));
  }
}
