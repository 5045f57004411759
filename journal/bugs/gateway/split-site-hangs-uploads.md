# A partition among one site's nodes stopped the uploads of the other site's gateways.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** with two of site a's four nodes cut from the other two, up to three of site b's four gateways completed no upload, and stayed ready.
- **Cause:** a gateway had one relay in each half, so every store was late through one of them. A small site's directory then uses the stores at the end of
  the list to avoid. Those were the same each time: the ones that the new volume's relay could not reach.
- **Fix:** the stores that only the other relay has failed to open come last among the failing stores. A store that is late after it was opened keeps its position,
  so a paused one is still avoided first.
- **Test:** `TestUploadsResumeWhileTheOtherSiteIsPartitioned`, with 3 to 8 stores. The script passed 6 of 6 runs, with every upload acknowledged.
- **Limit:** one of a gateway's two relays must reach two stores. One that reaches none [is replaced](../transport/isolated-relays-are-kept.md) if it has the gateway role.
- **Cost:** none.
