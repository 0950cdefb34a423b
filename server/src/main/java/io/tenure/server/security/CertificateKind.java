package io.tenure.server.security;

import java.util.Locale;

/** What a certificate identifies. The lower-case name is the subject's organizational unit (OU). */
public enum CertificateKind {
  CLIENT,
  NODE,
  MANAGER,
  GATEWAY;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
