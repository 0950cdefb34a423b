/** Admission, dispatch and retries of calls. */
package io.tenure.client.internal.call;
