/** The connection to each node, with its backlog of calls, clock samples and reconnects. */
package io.tenure.client.internal.link;
