package io.tenure.client;

import io.tenure.client.internal.support.TlsCredentials;
import java.nio.file.Path;

/**
 * How a client verifies the nodes and proves its identity. Any number of clients can share one
 * instance.
 *
 * <p>The factories read their files at once, and throw {@link UncheckedIOException} or {@link
 * IllegalArgumentException} if one is missing or invalid. New connections use the current content
 * of the CA and certificate files.
 */
public interface Credentials {
  /**
   * Returns credentials that send an access token over TLS.
   *
   * @param caFile a PEM file with the cluster's certificate authorities
   */
  static Credentials token(Path caFile, String token) {
    return TlsCredentials.load(caFile, null, token);
  }

  /**
   * Returns credentials for mutual TLS.
   *
   * @param caFile a PEM file with the cluster's certificate authorities
   * @param certificateFile a PEM file with the client's certificate and private key
   */
  static Credentials certificate(Path caFile, Path certificateFile) {
    return TlsCredentials.load(caFile, certificateFile, null);
  }
}
