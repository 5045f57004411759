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
