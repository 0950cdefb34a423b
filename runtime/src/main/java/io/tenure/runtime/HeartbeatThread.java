package io.tenure.runtime;

/**
 * A second event loop of a server, which runs while the main one is busy. It has the same clock.
 *
 * @param network opens connections on {@code loop}, with the server's credential
 */
public record HeartbeatThread(EventLoop loop, Network network) {}
