# ListParts sent a paginator back to the first part

Status: fixed

**Found by** a model testing outside clients: the JavaScript SDK's `paginateListParts` never ended.

**Cause.** `NextPartNumberMarker` was always sent, and was 0 after the last part.

**Fix.** Only a truncated page has it.

**Cost.** None.

**Test.** `TestS3API/outside-clients`.
