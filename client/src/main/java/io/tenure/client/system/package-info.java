/**
 * What Tenure's own HTTP API and commands need beyond the public API. Its signatures have no type
 * of {@code io.tenure.client.internal}. Applications must not use it: any release may change it.
 */
package io.tenure.client.system;
