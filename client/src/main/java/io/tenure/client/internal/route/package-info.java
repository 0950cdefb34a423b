/** The cluster map, and how the client learns of new primaries. */
package io.tenure.client.internal.route;
