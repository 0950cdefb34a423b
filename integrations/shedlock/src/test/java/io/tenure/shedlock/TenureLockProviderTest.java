package io.tenure.shedlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.embedded.TenureExtension;
import java.time.Duration;
import net.javacrumbs.shedlock.core.ExtensibleLockProvider;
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

  @Test
  void expiredHolderDoesNotUnlockTheNextOne() {
    SimpleLock expired =
        getLockProvider()
            .lock(lockConfig(LOCK_NAME1, Duration.ofMillis(10), Duration.ZERO))
            .orElseThrow();
    sleepFor(Duration.ofMillis(50));
    assertThat(getLockProvider().lock(lockConfig(LOCK_NAME1))).isPresent();
    expired.unlock();
    assertLocked(LOCK_NAME1);
  }
}
