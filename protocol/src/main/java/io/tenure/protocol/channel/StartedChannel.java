package io.tenure.protocol.channel;

import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.NodeClock;

/**
 * A channel that a {@link ChannelStart} opened, with what a handshake would have told its opener.
 *
 * @param features the optional features that the opener and {@code node} have in common
 * @param clock belongs to the opener from now on
 */
public record StartedChannel(Channel channel, Member node, long features, NodeClock clock) {}
