package io.tenure.cli.server;

import java.util.concurrent.Callable;

/** A command that runs servers, so that neither its work nor its exit may wait for its output. */
public interface ServerCommand extends Callable<Integer> {}
