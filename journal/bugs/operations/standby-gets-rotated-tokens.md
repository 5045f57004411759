# `init standby` copied tokens that a rotation had revoked

Status: fixed

- **Found by** a model reading the code.
- **Symptom:** the tokens were rotated in the bundles of a substitute, but not in those of the site that it had replaced. The next standby got the old ones.
- **Cause:** the command read only the site's first bundles.
- **Fix:** it compares the secrets of all the site's bundles, and fails if they differ. It reads only `cluster/`, so the runbook still has each rotation repeated there.
- **Test:** `TestStandbyGetsNoTokenThatALaterBundleHasDropped`.
- **Cost:** that refusal.
