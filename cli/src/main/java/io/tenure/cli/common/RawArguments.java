package io.tenure.cli.common;

/** A command that passes its last arguments on as bytes, so that they need not be valid text. */
public interface RawArguments {
  int countRawArguments();
}
