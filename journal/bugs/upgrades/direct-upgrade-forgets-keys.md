# A direct upgrade from cluster version 2 forgets half of the idempotency keys

Status: open

- **Found by** a model reading the journal.
- **Symptom:** a keyed upload from the last 75 minutes before the upgrade is repeated after it, and gets a second ID. No object is lost.
- **Cause:** version 2 kept a key in its gateway's site. It is now [looked up only in its home site](../../decisions/system/old-versions.md).
- **Rejected:** refusing unknown keys for their lifetime after the upgrade, which would stop every upload of the Go client for that long. The other fix, a second lookup in the other site, is the mechanism that version 4 deleted; it has not been rebuilt.
- **Workaround:** upgrade through version 3, as [the manual](../../../docs/operate/upgrades.md#from-cluster-version-1-or-2) says.
- **Test:** `TestIdempotencyKeysSurviveADirectUpgradeFromVersion2` is expected to fail.
