# A retry claims its first attempt

**Problem.** A timely retry superseded its [first attempt](upload-tokens.md), which then followed the retry's delete. A client that forks within 5 s of a snapshot looks the same, and
[lost the object that it had accepted](../../bugs/gateway/resumed-client-supersedes-accepted.md). Acknowledged data ranks above a prompt erasure, so no window is small enough.

**Decision.** The retry asks the named process, which either returns the acknowledged ID or promises never to acknowledge one. The retry proposes that ID to the register, and is then an ordinary repeat.
Without an answer, both objects stay. [The design](../../../docs/design/upload-tokens.md#claims) has the rules.

| after the first attempt | before | now |
|---|---|---|
| a lost response, or a hedge after the `201` | two IDs and a record; the first object stayed until the delete | one ID, no record |
| a hedge before the `201` | a record | the first attempt fails; no record if its gateway answers |
| a proxy's replay, or a retry over 5 s late | both stayed | one ID |
| a resumed client | a loss within 5 s, else both stayed | one ID |
| its gateway crashes between the stores' syncs and the retry's claim | the first followed the delete | **both stay** |
| its gateway is paused in that time for over 3 s, or just after it has decided on the `201` | the same | **both stay** |

The last two rows are the price: a crash leaves the uploads of about one round trip between the sites, as it does for uploads without a key. At 260 uploads/s and 20 ms, that is about five objects (estimated).

It deletes the client's pause detector, the times in a retry, the rule that only the last response counts, the directory's wait for a running attempt, and the match of first attempts by their times.

| option | why not |
|---|---|
| return the first ID without the register | A second retry, after that process's crash, would store another object. The model was not run on it. |
| wait for a running first attempt, and adopt it | The client has hedged because that attempt is slow. |
| supersede a dead process's needle that some replica lacks | Old disks and quorums of two make a missing replica no proof. The seal already drops what only one site has. |
| adopt a dead process's needle from its stores | The retry would wait for the failure detector and a seal, which take seconds, to learn that the needle is durable. |
| supersede after a pause of over 3 s, on the process's word | That is also what a snapshot of the gateway looks like, and a client on the same VM resumes with it. |

The model now lets the client accept any response, and resume at once. With `-full-token-model` it passes in four minutes. It catches 17 wrong rules, of which one is the old design.

## What failed

The process test deleted the *first* ID after a crash, which no earlier test had done, and got a false `erased`. The needle was purged before the search, so the retry's object was never recorded.
The model had let a search find purged needles; corrected, it shows the same trace. The old design had that hole for replays and late retries. The leader now records the retry whatever it finds.
