# `takedown`, `erasure-status` and `recover` stopped at a node without a gateway.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a takedown hid that error and exited with 0, while the site kept serving the object.
- **Cause:** the client tried one node for each site, and dropped a site's error if the other had answered.
- **Fix:** such a node answers `no_gateway`, and the client tries the next. A takedown tries up to three gateways for each site, keeps the most advanced state, and prints a site's error.
- **Test:** `TestTakedownSucceedsOnlyOnceBothSitesHaveIt`.
- **Cost:** a new error code.
