package io.tenure.runtime;

import java.util.Objects;

/** The release that this process runs. */
public final class Release {
  /** From the jar's manifest, which classes that run from a build directory lack. */
  public static final String VERSION =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private Release() {}
}
