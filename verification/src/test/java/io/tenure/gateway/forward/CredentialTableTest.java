package io.tenure.gateway.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.SecurePeer;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.EncodedFrame;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The holders of one certificate share a delegation, which is renewed long before it expires. */
class CredentialTableTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("host").startProcess("test");
  private final CredentialTable table =
      new CredentialTable(
          process.getEventLoop(),
          new NodeConnections(process.getEventLoop(), process.getNetwork(), new GatewayCounters()));

  @Test
  void asksTheHoldersInTurnUntilOneRenewsTheDelegation() throws AuthenticationException {
    Holder silent = new Holder();
    Holder answering = new Holder();
    assertThat(table.addHolder(silent)).isNull();
    table.addDelegation(silent, createDelegation(1));
    CallerCredential credential = table.addHolder(silent);
    assertThat(table.addHolder(answering)).isSameAs(credential);
    table.requestRenewals();
    assertThat(silent.frames).isEmpty();

    simulation.runFor(Delegation.VALIDITY.dividedBy(2));
    table.requestRenewals();
    simulation.runFor(Duration.ofSeconds(10));
    table.requestRenewals();
    assertThat(silent.frames)
        .map(EncodedFrame::getType)
        .containsExactly(FrameTypes.DELEGATION_REQUEST);
    assertThat(answering.frames).hasSize(1);
    table.addDelegation(answering, createDelegation(2));

    assertThat(credential.getFrame().delegation().expiryMillis()).isEqualTo(2);
    table.removeHolder(credential, silent);
    table.removeHolder(credential, answering);
    assertThat(table.getSize()).isZero();
  }

  @Test
  void limitsTheReconnectsOfACertificateThatIsRefusedAgain() throws AuthenticationException {
    assertThat(table.tryStartReconnect(CallerCredential.OWN)).isFalse();
    assertThat(connectAndRefuse()).isTrue();
    assertThat(connectAndRefuse()).isFalse();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(connectAndRefuse()).isTrue();
  }

  /** Returns whether the refusal of a new connection's credential starts a reconnect. */
  private boolean connectAndRefuse() throws AuthenticationException {
    Holder holder = new Holder();
    table.addDelegation(holder, createDelegation(1));
    CallerCredential credential = table.addHolder(holder);
    boolean started = table.tryStartReconnect(credential);
    table.removeHolder(credential, holder);
    return started;
  }

  private static Delegation createDelegation(long expiryMillis) {
    return new Delegation(new byte[0], "", expiryMillis, new byte[0]);
  }

  /** The table needs only a key of the credential, so a token stands in for the certificate. */
  private static final class Holder extends RecordingConnection implements SecurePeer {
    @Override
    public Principal getPrincipal() {
      return Principal.UNRESTRICTED;
    }

    @Override
    public String getToken() {
      return "key";
    }

    @Override
    public Authenticate findForwardedCredential() {
      return null;
    }

    @Override
    public void checkDelegation(Delegation delegation) {}

    @Override
    public CredentialCheck verifyForwardedCredential(Authenticate credential) {
      throw new UnsupportedOperationException("only a node verifies forwarded credentials");
    }
  }
}
