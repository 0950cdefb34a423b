package io.tenure.runner;

import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The inputs of the runner's tests. Their names keep them out of the build's own run. */
final class Examples {
  private Examples() {}

  static class Passing {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void printsValue(int value) {
      System.out.println("value " + value);
    }
  }

  static class Mixed {
    @Test
    void passes() {}

    @Test
    void fails() {
      fail("expected failure");
    }

    @Test
    @Disabled("expected reason")
    void isDisabled() {}

    @Test
    void aborts() {
      abort("expected assumption");
    }
  }

  static class FailingSetup {
    @BeforeAll
    static void failSetup() {
      fail("expected setup failure");
    }

    @Test
    void passes() {}
  }

  static class PartlySlow {
    @Test
    void passes() {}

    @Test
    @Tag("slow")
    void passesSlowly() {}
  }

  static class Exiting {
    @Test
    void exitsWithSuccess() {
      System.exit(0);
    }
  }
}
