/** Writes, transactions, batches and scans of keys. */
package io.tenure.client.internal.keys;
