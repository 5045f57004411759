# `erase` purged nothing for an S3 key that was written hundreds of times with the same content.

Status: fixed

- **Found by:** a model testing the fixes to erasure, before their release.
- **Symptom:** after 700 equal PUTs, at a round trip of 100 ms, the request timed out without a mark.
- **Cause:** each PUT links to its predecessor. The check followed one link in each pass, with several round trips between the sites, and committed the marks only at the end.
- **Fix:** a pass first follows up to 4,096 links of a chain in its own site's directory, and then checks all those copies together. Each pass starts by committing the marks so far.
- **Test:** `TestEraseChecksAChainOfLinksInOnePass`.
- **Cost:** one local call for each link of a chain. A chain that takes over 2 minutes at that rate still makes the request time out, but the named objects and the copies of finished passes are purged.
