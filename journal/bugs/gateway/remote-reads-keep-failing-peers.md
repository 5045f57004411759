# Reads from the other site kept two peers that answered with errors

Status: fixed

**Found by** a model reading the core. It was reproduced in the reader's tests only.

**Cause.** A read tries the first two of four peers, and only a transport error changed their order. A peer that is partitioned from its own site still answers.

**Fix.** The peers with the latest errors go last. They are not reported as failed, because one unreadable needle would then replace the relays. The read that meets both such peers still gets 503.

**Test.** `TestRemoteReadsAvoidPeersThatAnswerWithErrors`.

**Cost.** One mutex in the plan of a read; not measured.
