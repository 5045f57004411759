# A relay that dropped large packets delayed some uploads beyond 3 s

Status: fixed

- **Found by:** a model that reran the script of an earlier fix.
- **Symptom:** one node of the other site drops packets above 1,500 bytes. One to three of about 55 uploads got their 201 after 3 to 5 s, in about one run of six. None failed.
- **Cause:** the first attempt waited 1 s for the replacement of its relay. It was then hedged into a volume with a store on the faulty node. A hedge runs for twice as long as the upload had taken before it,
  so the third attempt began after 3.3 s. The stages in the log of a slow upload showed this.
- **Wrong guess:** the check before each hedge, which is new in version 5.
- **Fix:** an earlier transfer counts towards that backoff at most as much as the hedge's own. On a link that is slow for all attempts, nothing changes. In 24 runs the slowest upload took 2.1 s.
- **Test:** `TestWaitForARelayDoesNotDelayTheSecondHedge`, whose upload took 3.3 s.
- **Cost:** after a slow first transfer, a second hedge can start earlier.

## A second cause

- **Symptom:** on a busy machine the script still failed 3 of 35 runs, each with one 201 after 3 to 4.5 s. One of them was traced.
- **Cause:** the script moves its fault from node to node, and volumes stay stalled after an earlier fault, apparently in TCP's retransmission backoff. With three of four stores late, a new volume must take one of them.
  The gateway listed them in the order of its volumes, so both new volumes got the store that had just failed. The pool was then full, and the upload found no volume for its hedge.
- **Fix:** a new volume avoids above all the store that stalled last. In 44 runs the slowest upload took 2.0 s.
- **Test:** `TestNewVolumeAvoidsTheStoreThatStalledLast`, which failed for 8 of its 24 orders of faults.
- **Cost:** where too few stores are timely, a new volume gets the one that has been late longest.
- **Not explained:** before this fix, with only 3 s between the faults, one record took 2.8 s to reach a relay.
