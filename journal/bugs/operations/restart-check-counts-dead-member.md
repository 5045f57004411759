# `safe-to-restart` and `drain` approved steps that ended the quorum, the reads or the uploads

Status: fixed

**Found by** a model testing the operator's commands.

| how it showed | cause | fix |
|---|---|---|
| With two members stopped, a third was safe. | A member counted as live for 3 s after its exit, and while it could not vote. | The leader calls each member after the request has arrived. |
| The same for a member that shared its name with a node. | Only the node was checked. | Both are. |
| The site's last gateway was safe. | Gateways were not counted. | An unreserved gateway outside the selection must answer that it is healthy. |
| A drain beside a reservation stopped all uploads. | The drain had its own definition of a usable machine, and its own mutex. | Both checks share `canTakeVolume` and one mutex. |

**Tests.** `TestRestartCheckCountsNoMemberThatHasJustStopped`, `TestLastGatewayIsUnsafeToRestart`, `TestDrainCountsAReservedNodeAsStopped`.

**Cost.** A check waits up to 2 s for a silent process. A site with one gateway never passes it for that node. A drain in a full site needs `--force`.
