# `node remove` through a gateway failed although it took effect

A model tester's lead, reproduced in the simulator in 2 of 12 seeds.

**Cause.** The gateway passed the request to a random node. If that was the removed one, it exited before it forwarded the reply. The command avoids that node only if it is connected to it.
It also took a gateway for the node with id 0, and to remove that node connected to the others directly, which a gateway's clients may not reach.

**Fix.** A gateway passes operators' requests to a node that is not draining, if one is up. The command stays on a gateway.

**Tests.** `GatewayAdminTest` and `AdminCommandsTest.staysOnGatewayToRemoveTheFirstNode`.
