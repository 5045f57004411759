# The feed answered 410 in a site that was only late.

Status: fixed

- **Found by:** a model that checked recorded requests.
- **Symptom:** during a cut, a cursor from after an election in one site got `feed_gap` in the other, so the consumer had to purge everything.
- **Cause:** a cursor knows only two epochs, and a directory took an unknown one for another branch.
- **Fix:** a directory that is behind the cursor in the other site's records does not decide. The gateway asks that site, or answers 503 during a cut.
- **Test:** `TestLateSiteReportsNoGapAfterAnElection`. `TestSimulatedFeedNeverSkipsADelete` now lets a site lag by any number of epochs.
- **Cost:** such a consumer gets none of this site's takedowns until the cut ends, or it changes its site.
