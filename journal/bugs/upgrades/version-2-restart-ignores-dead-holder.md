# Under cluster version 2, `safe-to-restart` approved a node beside a dead holder of its registers

Status: fixed

**Found by** a model reading the operator's tools.

**Cause.** The check used the register layout, which version 2 lacks.

**Fix.** Under version 2 it refuses a running node while another is reserved or answers no ping. Going by the nodes' health missed one that had just died, as a tester showed.

**Test.** `TestRestartIsRefusedBesideADeadRegisterHolderOfVersion2`, on real processes.

**Cost.** An upgrade waits until a dead node is back or removed. A leader of the previous release has no such check.
