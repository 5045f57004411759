# Claims of first attempts, batched registers and affinity

A model that did not write them tested `83312dfd`. It found no loss, no second ID in a register and no false `erased`. It fixed one older bug, which kept erasures `pending` for good.
The process runs shared three cores of a machine with a load average of 60 to 220, so their latencies are high.

## The bug

In the first recorded run, `erasure-status` said from the 154th second to the end, across several leaders, that a gateway without a name had unread uploads in one volume. That volume had one needle with a `ttl` of 20 s.
The summary of an expired volume lacks the expiry, so a late sync record's `MinLength` gives it a length again, and an entry in the index of unsettled volumes that no command removes.
The receiver clears that `MinLength` before its proposal, but the drop can commit in between. This order is inferred from the logs, because the run's state was not kept. `TestLateRecordOfAnExpiredAndDroppedVolumeBlocksNoErasure` stages it, and got that blocker.
The state now ignores such a `MinLength` under cluster version 6, and the leader skips the entries that version 5 leaves. The first guesses, an untracked volume and a stale revision, were wrong.

## Duplicates of upload tokens

The Go client sent 100 uploads of 1 KB a second to four gateways, across a 20 ms link: directly, through nginx and through HAProxy. A duplicate is a live ID in the feed of uploads that no call returned, with the content of an accepted one.

| fault of one gateway | faults | duplicates: direct, nginx, HAProxy | slowest upload, in s |
|---|---|---|---|
| `SIGKILL` | 9 | 2, 2, 3 | 0.5, 1.1, 1.1 |
| pause of 1 s | 6 | 0, 0, 0 | 0.8, 1.0, 1.0 |
| pause of 5 s | 6 | 1, 1, 1 | 0.6, **5.1**, 0.9 |
| pause of 15 s | 3 | 0, 2, 1 | 0.5, 0.8, 0.4 |

So a crash or a long pause leaves 0.7 objects at 25 uploads/s, which are those of about 30 ms. None of the 28,807 calls failed, and each accepted ID was in the feed.
Of each pair, alternately the accepted or the other ID was deleted. The other object stayed readable, and `erasure-status` was `pending` and named it. 155 slow uploads without a duplicate reached `erased`, and all other objects were read back.
The temporary test failed for nginx by its own mistake: it counted two accepted IDs that it had chosen for deletion as further duplicates. The table omits them.

## Registers under faults

A *stress build* compacts the log at every third write, and finds a wrong checksum in every other change of the layout.

| run | requests | faults | result |
|---|---|---|---|
| native, keyed, signed, tus, S3 and tenant requests for 240 s, on 2 x 8 nodes | 110,069 | 34 | the bug above, and one tus `PATCH` that was refused after 6.7 s of a cut |
| the same for 270 s on 2 x 6 nodes with the fix, and with a wiped, an old and a removed disk | 109,160 | 26 | no violation |
| stress build: keys, signed paths, tus and tokens on 2 x 5 nodes | 35,361 | 10 power losses of 2 to 10 nodes | no violation; 133 fallbacks to the whole layout; no damaged log |
| stress build: rolling upgrade from version 5, rollback and second upgrade, with 180 registers that were checked after each step | 14,106 | - | passed |
| stress build: the seven process tests of drains, removals, stopped racks and rebuilt sites | - | - | passed |
| stress build: 36 simulator seeds, with power losses, old and lost disks, removals and lost sites | 85,044 | 579 | passed |
| `haystore-lab fleet local` with `--uploads keyed` and `signed` | about 13,000 | none | no failure |

Both recorded runs end with the loss of a site and one more node. Their checker now accepts `410` only after the start of a delete of the register's object, or its expiry. Neither sends upload tokens.
The second left four duplicates of registers whose objects were not deleted. Its `pending` erasures named the wiped disk, a copy or a tus chunk. Both audits exited with 3 for unverified tails.

## Overload

- Nine uploads of 150 KB to 2 MB at 50 KB/s, with a token, a signed path or tus, and their downloads, succeeded. Six bursts of 2,000 to 8,000 calls, a tenth of them uploads, ran beside them without a refusal.
- Of 1,200 uploads with timeouts of 15 to 134 ms, 125 were given up. Those with a caller's key were repeated. All 1,170 returned IDs were readable, and no other object stayed.

## Replaced tests

| test | finding |
|---|---|
| the token model | Stricter: the client accepts any response and resumes at once, and a search misses deleted needles. `needlessCopy` replaces the property of supersession. `-full-token-model` was not run. |
| `TestRetryAdoptsTheFirstAttemptOrKeepsBothObjects` | As strict for erasure. It repeats an upload until one is adopted, so it would miss a claim that only sometimes fails. |
| the tests of pauses and supersession | Their mechanisms are deleted. |
| the client's two expectations | They follow the slots: a failure drops them, and one response of another process no longer suspends tokens. |
| `mayKeepFirstAttempt` | **Weaker**: any fault within 20 s excuses a duplicate, even one on another machine. `erasure-status` must still name it, and seeds without faults are exact. |
| `claim-hides-first-attempt` | Both of two seeds found it. |

Eleven of twelve mutations of the layout's changes, the compaction, the fence, the client's headers and the two balancers failed a test.
The survivor removed the fallback after a wrong checksum, which `TestFollowerFetchesTheWholeLayoutOnlyWithoutAChangeThatApplies` now covers.

## Leads

- In the first run, 21 duplicates of keys and signed paths outlived the deletes of their registers' objects. All nodes of both sites had restarted meanwhile, after which a needle [may stay](../../docs/design/upload-outcomes.md#discards). The bug above hid whether `erasure-status` names them.
- That run's cores were saturated, which may explain the late refusal. It is not diagnosed.
- Behind nginx, eight uploads took over 1 s in one pause of 5 s. A retry has no affinity, so it may return to the paused gateway.

Not tried: new nodes under load, a slow client behind a balancer or during an overload, HTTPS, and the delete of a first attempt before its retry, which should give `410`.
