# `safe-to-restart` approved a node while another was in its graceful stop

Status: closed. What remained needs a running cluster or process of version 1 or 2, which [version 4 does not support](../../decisions/system/old-versions.md). Its expected-to-fail test is deleted.

**Found by** a model reading the code. On real processes it did so for the 5 s of `withdraw_delay`, although the two nodes had both replicas of a volume.

**Cause.** A stopping node kept reporting that it votes on registers.

**Fix.** After SIGTERM it reports `IsFailing`, so the check counts it as stopped. Under cluster version 2, nodes send no such report, and only the runbook's rule of one process at a time applies.

**Test.** `TestRestartIsRefusedBesideAStoppingNode`. `TestRestartIsRefusedBesideAStoppingNodeOfVersion2` is expected to fail: its fix needs a new field in a reply, and was not built.

**Cost.** The minute after which an absent node's registers move starts at SIGTERM.
