/**
 * Lets the feed readers of a gateway that have one filter share a stream from each node. See
 * journal/feed-relay.md.
 */
@NullMarked
package io.tenure.gateway.relay;

import org.jspecify.annotations.NullMarked;
