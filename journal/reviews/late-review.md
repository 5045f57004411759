# An independent reading of dropped volumes, the multiplexer and the register log

## Problem

These mechanisms arrived together, after the earlier reviews, and passed their own tests and the simulator. A reader who wrote none of them
read each change, and staged the worst sequences as deterministic tests.

## What broke

Each test failed before its fix.

| sequence | result | fix | test |
|---|---|---|---|
| Two uploads share an idempotency key. Two holders log the loser's ID, and all three lose power within a second of the decision. | The register chose the loser's ID, whose object had been deleted. A repeat would get 201 with it. | The loser has the winner's ID synced before it deletes its own object. | `TestOverruledValueDoesNotReturnAfterAPowerLoss` |
| An object's volume is dropped while its gateway has yet to delete a duplicate. | The directory named no pending gateway, because a summary has no writer's name. `erasure-status` would say "erased". | The name comes from the writer's other volumes. | `TestErasureInADroppedVolumeIsPendingWhileTheWriterHasAQueuedDuplicate` |
| 1,024 cancelled calls of one peer wait for a hung disk. | The server stopped reading that connection, but its keepalives kept it open. All further calls on it timed out. | It closes the connection after 3 s. | `TestHungHandlersDoNotBlockOtherCallsIndefinitely` |
| A rolled-back directory issues an ID again, drops that volume, and then imports the first one. | The feed kept withdrawing the live volume's route. | The import clears the volume's bit. | `TestVolumeThatReplacesASummaryKeepsItsRoute` |
| A search for abandoned parts fails, and then all volumes of that writer are dropped. | The search counted as blocked until the next election. | A pass forgets the writers that it no longer lists. | `TestWriterWhoseVolumesWereDroppedIsNoLongerBlocked` |
| Site a looks for a writer's new volumes, as each erasure check does. | It read the keys of all volumes of site b, whose IDs sort later. | The scan ends with its incarnation. | `TestScanForNewVolumesDoesNotReadThoseOfTheOtherSite` |
| `haystore get` reads from many gateways. | Its idle connections were unbounded, because the client's new default of zero was also the minimum. | The command sets its own limit. | `TestTransferKeepsNoConnectionBeyondItsIdleLimit` |

For the register, we also considered checking every recorded ID for a tombstone. A signed URL would then take a second object after a delete.

One more fault was found by arithmetic alone. An upload URL with an unknown key could wait 2.8 s for two silent directories, which breaks P4. A cut link now ends that wait.

## What held

- **Dropped volumes.** A removal still needs tombstones or an exact length, so a summary permits no loss. When every node returns with an old disk, a small and a large
  object stay deleted, and count as erased only after their bytes are gone.
- **The tree for hot clips.** Each gateway asks a holder itself before it accepts a distributor's bytes, so the levels add nothing to P3's 60 s. A distributor has a lower name than its group, so there is no loop.
- **Deferred Raft appends** only delay messages, and a heartbeat releases them.
- **Slower link probes.** Every upload and delete endpoint holds the full rate for as long as its request lasts.
- **The upgrade** from the previous release, and the rollback to it, pass with these changes.

## What remains

- A peer can leave another 1,024 hung handlers on each new connection.
- A Raft member whose loop is blocked does not read the other members' connections, so their other calls to it time out.
- If a writer's site has dropped both an object's volume and its duplicate's, the erasure check does not ask the gateway. It still examines the other site's shards.
- A holder whose `data_dir` fails votes from memory, so the first sequence is still possible with two such holders.

## Changed tests

| change | verdict |
|---|---|
| `TestSeedReplaysExactly` ignored whether its seeds pass | weaker; restored |
| `TestFailoverFollowsALateReplyOfTheOtherRelay` was deleted when its failover grew to 410 ms, against a limit of 360 ms | weaker; restored with its limit, and the failover is faster again |
| The checker excuses a second ID for a key 2 s after the first if a process has crashed, and at once after a fault of `data_dir` or a change of the nodes | weaker, but the manual has these exceptions. One fault excuses all later repeats, whereas the manual requires two at the key's own holders. |
| `TestSimulatorFindsSeededBugs` continues past a seed with another symptom | accepted: the expected symptom is still required |
| The [merged checker](../decisions/testing/one-checker.md) | each rule of both predecessors is present, and the quick profile has its old parameters |
| The checker expects `sandbox allow-same-origin` for MP4 | as strict: an exact match, which forbids scripts |
| `TestRunbookRestartByRack` confines its volumes to one rack; four tests pick a real holder as their victim | stricter |
| `TestDrainedNodeCanBeRemoved` waits in another order; two cores run one cluster at a time | same assertions and limits |
| The test of bad parity counts blocks instead of ranges; that of header listing counts adjacent pieces once | as strict |
| The tests of register snapshots, drain events and the flag `Frequent` were deleted with their mechanisms | the first two have equivalent replacements, and the last needs none |
