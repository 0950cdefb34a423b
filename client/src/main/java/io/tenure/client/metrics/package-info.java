/** Micrometer metrics of a client. Only this package needs Micrometer on the class path. */
package io.tenure.client.metrics;
