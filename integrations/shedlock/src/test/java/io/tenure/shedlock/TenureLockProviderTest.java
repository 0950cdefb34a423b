package io.tenure.shedlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.embedded.TenureExtension;
import java.time.Duration;
import net.javacrumbs.shedlock.core.ExtensibleLockProvider;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.test.support.AbstractExtensibleLockProviderIntegrationTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs ShedLock's own test kit. */
@Timeout(120)
final class TenureLockProviderTest extends AbstractExtensibleLockProviderIntegrationTest {
  @RegisterExtension static final TenureExtension TENURE = new TenureExtension();

  @Override
  protected ExtensibleLockProvider getLockProvider() {
    return new TenureLockProvider(TENURE.getClient());
  }

  @Override
  protected void assertUnlocked(String lockName) {
    assertThat(TENURE.getClient().get("shedlock/" + lockName)).isEmpty();
  }

  @Override
  protected void assertLocked(String lockName) {
    assertThat(TENURE.getClient().get("shedlock/" + lockName)).isPresent();
  }

  /**
   * The kit expects expiry within twice the period. The TTL includes the latency of two writes,
   * which can exceed the kit's default period of 50 ms.
   */
  @Test
  @Override
  public void shouldTimeout() throws InterruptedException {
    doTestTimeout(Duration.ofSeconds(1));
  }

  /**
   * The kit's 50 ms, with its bound of twice the period. After slow writes the provider's allowance
   * is up to 16 times the fastest of 6, so 3 times the measured call is added.
   */
  @Test
  void endsLockOfFiftyMillisecondsWithinTwiceItsPeriod() {
    LockConfiguration configuration = lockConfig(LOCK_NAME1, Duration.ofMillis(50), Duration.ZERO);
    long startNanos = System.nanoTime();
    assertThat(getLockProvider().lock(configuration)).isPresent();
    Duration latency = Duration.ofNanos(System.nanoTime() - startNanos);

    sleepFor(Duration.ofMillis(100).plus(latency.multipliedBy(3)));
    assertUnlocked(LOCK_NAME1);
  }

  @Test
  void expiredHolderDoesNotUnlockTheNextOne() {
    SimpleLock expired =
        getLockProvider()
            .lock(lockConfig(LOCK_NAME1, Duration.ofMillis(10), Duration.ZERO))
            .orElseThrow();
    while (getLockProvider().lock(lockConfig(LOCK_NAME1)).isEmpty()) {
      sleepFor(Duration.ofMillis(10));
    }
    expired.unlock();
    assertLocked(LOCK_NAME1);
  }
}
