/** Locks and leases that this client holds. */
package io.tenure.client.internal.hold;
