package io.tenure.verification.simulator.variant;

import io.tenure.runtime.Invariants;
import io.tenure.verification.simulator.campaign.SeededRun;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * Runs checks on its own copy of every Tenure class, with a variant's classes first. Libraries are
 * shared.
 */
final class VariantClassLoader extends URLClassLoader {
  VariantClassLoader(Path variantDirectory) throws IOException {
    super(new URL[] {variantDirectory.toUri().toURL()}, VariantClassLoader.class.getClassLoader());
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      addURL(Path.of(entry).toUri().toURL());
    }
  }

  /** Returns the violation that {@code scenario} reports, or empty if it passes. */
  Optional<Throwable> runScenario(String scenario) throws ReflectiveOperationException {
    int separatorIndex = scenario.lastIndexOf('.');
    Class<?> testClass = loadClass(BrokenVariant.getTestClassName(scenario));
    Method method = testClass.getDeclaredMethod(scenario.substring(separatorIndex + 1));
    method.setAccessible(true);
    Constructor<?> constructor = testClass.getDeclaredConstructor();
    constructor.setAccessible(true);
    try {
      method.invoke(constructor.newInstance());
      return Optional.empty();
    } catch (InvocationTargetException e) {
      if (!isViolation(e.getCause())) {
        throw e;
      }
      return Optional.of(e.getCause());
    }
  }

  /** Returns the failure of the random run of {@code seed}, if any. */
  Optional<Throwable> runSeed(long seed) throws ReflectiveOperationException {
    Class<?> runClass = loadClass(SeededRun.class.getName());
    Object result =
        runClass.getMethod("execute").invoke(runClass.getConstructor(long.class).newInstance(seed));
    return Optional.ofNullable((Throwable) result.getClass().getMethod("failure").invoke(result));
  }

  /**
   * Returns whether the root cause of {@code failure} is a failed assertion or one of the product's
   * own invariant checks. The simulator also wraps linkage errors and other exceptions in assertion
   * errors.
   */
  static boolean isViolation(Throwable failure) {
    if (failure.getCause() != null) {
      return !(failure instanceof LinkageError) && isViolation(failure.getCause());
    }
    return failure instanceof AssertionError
        || Arrays.stream(failure.getStackTrace())
            .limit(1)
            .anyMatch(frame -> frame.getClassName().equals(Invariants.class.getName()));
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.tenure.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }
}
