/** The implementations of the public interfaces, which assemble the other packages. */
package io.tenure.client.internal.facade;
