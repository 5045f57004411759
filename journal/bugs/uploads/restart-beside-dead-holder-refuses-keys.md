# One restart beside a dead holder refuses unknown idempotency keys for 75 minutes

Status: open

**Found by** a model comparing the promises of two releases. Before cluster version 4 these uploads succeeded, and could take a second object.

**Cause.** The restarted holder may have an old log, and the other live one may have missed a value. [Their "empty" proves nothing](../../decisions/gateway/register-restarts.md) until the third answers or is removed.

**Why the earlier answer cannot return.** A is the restarted holder, B the other live one, and C the dead one. Take any key K, and two executions:

| harmful | harmless |
|---|---|
| A's `data_dir` is copied. A and C accept K, which B misses, and the client gets its ID. C dies, and A restarts from the copy before it has reported its position. | K is never used. C dies, and A restarts from its own disk at the time of that copy. |

A, B and both directories have the same state in both. Accepting K gives a second object in the first, which breaks the promise that keys survive one old `data_dir`. Version 3 accepted K in both.
Position reports only shorten the interval that A may lack, and K can be any key, so no key becomes safe.

**The attempt.** A fix needs further evidence of K. A change that a holder misses has a [remote copy](../../../docs/design/registers.md#old-logs). One build made that copy mandatory, and accepted a key if both B and the copy lacked it.
It accepted unused keys, and refused the harmful execution above. It was not merged, because it failed three other in-process tests that the present code passes:

| execution | result |
|---|---|
| K's proposer pauses between the accept and the copy. C dies, and A returns with an old log. | K reads as unused, and its proposer then succeeds. |
| All three holders accept K. One is drained, and the transfer misses its successor B. C dies, and A returns with an old log. | 7 of 10 used registers read as unused. |
| One holder is down, and the other site's holders of the copy do not answer. | An upload that succeeds today is refused. |

The first two are wrong answers after a single old log. Closing them needs a fence in the copy, and copies from the transfers too. Keys from gateways of earlier builds would still have no copy.

| other evidence | why it was not built |
|---|---|
| a report of A's position, committed before each acknowledgement | Every keyed upload would need a directory. |
| the needles, each of which names its register | A substitution's index reads only sealed volumes, and one purged needle makes it incomplete. Here it would have to read the open volumes of every gateway of both sites, after each such restart, while a node is down. |

The refusal is retryable and stores nothing. It ends when C returns or is removed, and the Go client replaces a refused key of its own.

**Cost.** None.

**Test.** `TestUnusedKeyIsAcceptedAfterARestartBesideASilentHolder`, expected to fail.
