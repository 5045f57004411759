# `status` said `limited` while every upload failed

Status: fixed

- **Found by** a model testing the gateway's fixes.
- **Symptom:** site a's nodes were cut from each other and from their directory. Only with site a's URLs alone did `status` say `refused`.
- **Cause:** the nodes [answered site b's pings](status-takes-cut-nodes-for-dead.md), and site a's report, which waits for its directory, came after the command's limit of 2 s for a second answer.
- **Fix:** that limit does not apply while a site's nodes are cut from their directory. With only site b's URLs, `status` still says `limited`, which is critical too.
- **Test:** `TestStatusWaitsForAGatewayThatIsCutFromItsDirectory`.
- **Cost:** `status` can take up to 7 s in that state.
