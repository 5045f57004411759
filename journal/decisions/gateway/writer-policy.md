# One clock for the writer's hedges

## Problem

The writer had 36 constants, and seven exceptions for an overloaded gateway. One slow clip set that flag, and an image behind a stalled
store then took 5 s. The acknowledgement rule shared a mutex with all of this. [upload-hedging](upload-hedging.md) describes that writer.

## Cause

An append's time was measured from its start, so it included the link. A slow link then looked like slow stores, and each
exception undid one consequence of that.

## Change

The clock now starts when the relay has the record. What remains is the stores' time, the only part that another volume can shorten.
`replication.Log` decides what is committed and has no timer. The writer only reads snapshots of it.

| before | now |
|---|---|
| mean, deviation, median, ratchet, maximum and backoff | twice the shared policy's p95, at least 40 ms per MiB |
| six ranks, penalties, trial appends and three strikes | the volume whose oldest or last append is least late |
| an overload flag | nothing: under overload the p95 rises, and a volume that commits is not stalled |
| two timeouts for opening | none: appends follow the opening, and a volume that does not open is late like any other |
| a seal after 5 s of stall or three lost hedges | after 30 s without a commit, and no replacement before that while the other volume works |
| an append fails after 30 s | after 30 s without progress, so eight uploads of 50 MB over 64 Mbit/s all succeed instead of none |

The writer has 13 constants, and the link monitor 7 instead of 12. The new transport has about 30 of its own.

A hedge at the p95 itself would add 5% to the link and 2,500 permanent tombstones a second at the peak. With a floor of 20 ms, one noisy run
had 1.21 link bytes per byte, so the floor is 40.

Of 32 mutations of the writer's and the monitor's rules, eight failed no test at first. Six got one. The other two rules were needless and are
gone: a wake-up of the maintenance, and a third volume for a slow store that both volumes share, which the rule for stalls already opens.

## False "link is down" on two cores

With four to six clusters on two cores, all gateways of both sites reported an outage within a second of each other, and so did both
directories. The stalled process was the local cluster's link, which carries everyone's traffic on one process's share of the CPU. No
timeout below 2 s can tell that from a cut. The link now runs at a higher priority where the user may raise it.

The two runbook tests that used to fail then passed ten times each, without an alarm, on two cores shared with another cluster test. With four
clusters on two cores an alarm still occurred.
