# Upload tokens and hedged writes

A model that had not written them read the code, and recorded the Go client on real processes, on three cores of a busy machine. Each `Put` had a unique size and marker. The client's transport dropped 1% to 20% of the responses, except under the highest loads, and in four runs replayed 2% or 3% of the requests.
The check listed all objects, deleted the orphans of a third of the duplicated uploads and the accepted IDs of the others, erased those, compared `erasure-status` with a scan of the disks, and read every other object.

| run | `Put`s | erasures | result |
|---|---|---|---|
| 9 faults: paused, killed and stopped gateways, a cut, directories without a majority; with callers' keys and empty objects | 2,500 | 652 | 16 replayed first attempts stayed, as `pending` |
| both shipped balancers, 4 faults; with uplinks of 10 to 300 kB/s at one gateway | 2,240 | 275 | No duplicate. Without faults, 2 of 300 uploads tried a token, and the p50 was 22 ms with this client and with that of `6e95e61a`. No slow upload was hedged. |
| both clients through a rolling upgrade from `6e95e61a` | 1,760 | 249 | no failure; 4 replayed first attempts stayed, as `pending` |
| a rollback of one directory, then the loss and rebuild of that site, twice | 2,600 | 511 | Each time, 3 first attempts from the last seconds before the loss stayed, as `pending`. Only the second run confirmed the lost disks, and so reached `erased`. |
| HTTPS with a tenant's key at 150 uploads/s, a pause and a kill | 4,500 | 434 | no failure; the slowest upload took 957 ms |
| the first run again, after the fixes below | 2,500 | 621 | 11 replayed first attempts stayed, as `pending` |
| 4,000 uploads/s; then 1,000 a second into a link of 40 Mbit/s | 32,000 | 450 | The overload failed 4,749, which left no object. 1,295 retries left no duplicate. |
| beside 36,810 tokens with invented processes in 55 s | 1,400 | 117 | no failure and no `503` |

No acknowledged object was lost, and no `erased` was false. Malformed headers got `400`. A retry of another tenant, or with other content, discarded nothing.

## Fixed

| bug | evidence |
|---|---|
| A client that overlooked a pause could supersede an accepted object for an hour. [Five seconds remain](../bugs/gateway/resumed-client-supersedes-accepted.md). | a stated limit |
| `admin erase` could destroy the only copy of a retry record, which made `erased` false. | a stated limit |
| After a replay and a refusal, a key that had been sent without a token could skip its register, and leave an unrecorded duplicate. | reading |
| The leader forgot a winner that was not settled, so a loss of the register in that time kept the duplicate. | a simulator seed, whose schedule the fix changes |
| A first attempt whose body took two minutes got `503` after its last byte. | 263 s for an upload of 131 s; now 130 s |
| After the loss of a site, the client kept drawing its keys, so each retry failed. | 13 of 200 `Put`s failed; now 1 |
| A queued read could go to the gateway that had just proved unresponsive. | a test failed in 18 of 1,500 runs; now in none of 1,250 |

## Tests that had changed

- The client's failover tests had shrunk to screens that need no queue. They now run with both sizes. The scaled limit of refusals was as strict.
- Nothing had replaced the check that one gateway's queue delays neither another gateway nor an upload. A new test does.
- The history checker allows one more ID for a key only if nothing but first attempts got it, which is exact.
- The simulator deletes a named first attempt in any seed that has a fault and enables one of 14 kinds. That can hide a missed discard there, but no false `erased`.

## Not tried, and leads

- Not tried: a restore with retry records, a substitution, a cut rack, reads from a dark site, real VM snapshots, and a tenant that reaches 20,000 records.
- A `Put` that fails after a first attempt leaves that object live, as it did with a key: 9 and 1 in the two runs with a lost site.
- Gateways' upload times may differ by several seconds, which shifts the window in which a retry is timely.
- The simulator's `last-copy` can destroy a register before the leader's first read of it, and is not among those 14 kinds.
- With `-race`, hundreds of runs of `TestReadWithoutAHedgeLeavesAnUnresponsiveGateway` in one process twice ended in an internal check of ThreadSanitizer.
