# A restore after two substitutions forgot the second replaced site

Status: fixed

- **Found by** a model testing the operator's tools, by reading.
- **Symptom:** a restored directory counted only generation 0 of the other site as replaced. Once that one had confirmed its fence, deletes resumed although generation 1 could still serve.
- **Cause:** a backup has no deployment records. The directory learns the current generation from its nodes, and recorded only that one and generation 0.
- **Fix:** it records every generation in between. The runbook now says to repeat `confirm-unreachable` after a restore, which `haystore status` already asked for.
- **Cost:** a generation that was issued but never used also needs that confirmation.
- **Test:** `TestRestoredDirectoryAwaitsTheFenceOfEveryEarlierGeneration`.
