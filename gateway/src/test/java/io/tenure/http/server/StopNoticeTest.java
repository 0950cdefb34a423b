package io.tenure.http.server;

import static io.tenure.http.server.StopNotice.MAX_NANOS;
import static io.tenure.http.server.StopNotice.MAX_PROBE_AGE_NANOS;
import static io.tenure.http.server.StopNotice.QUIET_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StopNoticeTest {
  private final StopNotice notice = new StopNotice(-MAX_PROBE_AGE_NANOS);

  @Test
  void lastsUntilALoadBalancerSendsOnlyProbes() {
    notice.recordRequest(/* probe= */ true, -1);
    notice.recordRequest(/* probe= */ false, 2 * QUIET_NANOS);
    notice.recordRequest(/* probe= */ true, 3 * QUIET_NANOS - 1);

    assertThat(notice.hasEnded(0, 3 * QUIET_NANOS - 1)).isFalse();
    assertThat(notice.hasEnded(0, 3 * QUIET_NANOS)).isTrue();
  }

  @Test
  void endsAtItsLimitWhileRequestsContinue() {
    notice.recordRequest(/* probe= */ true, -1);
    notice.recordRequest(/* probe= */ false, MAX_NANOS - 1);

    assertThat(notice.hasEnded(0, MAX_NANOS - 1)).isFalse();
    assertThat(notice.hasEnded(0, MAX_NANOS)).isTrue();
  }

  @Test
  void ignoresRequestsWithoutALoadBalancer() {
    notice.recordRequest(/* probe= */ true, -MAX_PROBE_AGE_NANOS);
    notice.recordRequest(/* probe= */ false, QUIET_NANOS - 1);

    assertThat(notice.hasEnded(0, QUIET_NANOS - 1)).isFalse();
    assertThat(notice.hasEnded(0, QUIET_NANOS)).isTrue();
  }
}
