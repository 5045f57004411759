# A node of the previous release voted on registers after version 3 was committed

Status: fixed

- **Found by** a model checking a record of requests. Two nodes started with `4475eda` after the commit. Gateways of the new build then gave 404 for tus uploads, and a used signed path took a second object.
- **Cause:** the directory refuses such a node, but it keeps running. It ignores epochs and the log's newer records, so two of them were a majority for "empty". The records that it appended replaced the real votes at the next start.
- **Fix:** after epoch 0, a reply without the fields of version 3 is no vote, and a record of version 2 is not loaded. What that node's own gateway answers is up to its build.
- **Tests:** `TestBuildOfVersion2HasNoVoteAfterEpoch0`, `TestRecordOfVersion2ReplacesNoVoteAfterEpoch0`.
- **Cost:** none.
