# `tenant create` failed without site a's gateways, and its repetition was refused

Status: fixed

- **Found by** a model testing the fix of [the last revocations](../restore/restore-undoes-last-revocation.md), which had caused it.
- **Symptom:** site a's nodes were stopped, but not its directory. `tenant create` failed with "repeat it", and the repetition with "tenant exists". The URL secret was never printed.
- **Cause:** the leader asked only its own site's gateways to save a change, and only site a creates tenants. Each run of the command has a new URL secret, so it is no repetition to the directory.
- **Fix:** the leader then asks up to three gateways of the other site, under cluster version 5.
- **Limit:** if no gateway of either site can save the change, the command still fails after the commit. The error names `tenant set --rotate-url-secret`, which prints a new secret.
- **Cost:** up to 1.5 s more before that error. The other site's directory may call `SampleNodes`.
- **Test:** `TestGatewayOfTheOtherSiteSavesANewTenant`.
