/** Threads, futures, errors and argument conversion, which all other internal packages use. */
package io.tenure.client.internal.support;
