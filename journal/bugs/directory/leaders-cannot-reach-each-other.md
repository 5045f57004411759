# A partial partition of a leader stopped deletes and new volumes in both sites

Status: fixed

**Found by** a model testing the directory. It dropped only the packets between the two leaders, or between a leader and five of its six nodes. Writes failed for as long as that lasted.

**Cause.** A leader handed over only if no member of the other site, or no node, answered it. It never tested the opposite direction.

**Fix.** The leader goes by its work: its own pushes, the other leader's, its nodes' heartbeats and its probes of them. If those fail for the other leader or a tenth of the nodes, each member
asks that leader and a sample of the nodes to call it back. A member that does better for 2 s becomes leader. If all do equally badly, as with dead nodes or a cut link, nothing changes.

Forwarding through followers was rejected: the leader also has to call its nodes, and a forwarded heartbeat would hide that it cannot.

**Limit.** A leader that lacks less than a tenth of the nodes stays. Those nodes count as failed.

**Test.** `TestWritesResumeWhenTheLeaderIsPartlyCutOff`, with four more faults.

**Cost.** Three new calls under cluster version 3. While a tenth of the nodes is down or the link is cut, each member makes up to 37 calls every 8 s.
