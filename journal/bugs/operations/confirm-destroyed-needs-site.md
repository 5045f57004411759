# Two pages of the manual omitted the `--only-site` that `confirm-destroyed` needs for a removed node

Status: fixed

- **Found by:** a model testing erasure.
- **Symptom:** after `remove-node`, the documented command failed with "neither site has a node or directory member named".
- **Cause:** the command finds a name's site in the status, which lists no removed node.
- **Fix:** both pages have the flag, as the command's help and the messages of `erasure-status` already did.
- **Rejected:** trying both sites. Names are unique only within a site, so that could confirm a disk that still exists, and give a false `erased`. Requiring the flag would break the scripts that name a registered node.
- **Cost:** none.
- **Test:** `TestManualGivesConfirmDestroyedASite`.
