/** Runs the test classes of all modules in one pool of JVMs. */
package io.tenure.runner;
