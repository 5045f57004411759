# A direct upgrade from cluster version 2 forgot half of the idempotency keys

Status: fixed

- **Found by** a model reading the journal.
- **Symptom:** a keyed upload from the last 75 minutes before the upgrade was repeated after it, and got a second ID. No object was lost.
- **Cause:** version 2 kept a key in its gateway's site. It was then [looked up only in its home site](../../decisions/system/old-versions.md).
- **Fix:** a node logs the time of its last heartbeat under version 2. For the lifetime of a key after it, the node tells its directory, which tells the site's other nodes, also new ones.
  Their gateways read each key in the other site first, and copy its value to an empty home register. No process of version 2 is left to change that value.
- **Rejected:** refusing unknown keys for their lifetime after the upgrade, which would stop keyed uploads for that long. A second lookup after every start of a gateway, as in version 3, would also slow clusters that never ran version 2.
- **Wrong at first:** the test killed all nodes within a second of its uploads, before version 2 had logged any key. It lost all 40 keys, with or without the fix. It now stops the nodes, as the runbook does.
- **Cost:** for those 75 minutes, a keyed upload needs the key's holders in both sites, and more round trips. Two messages have a new field.
- **Test:** `TestIdempotencyKeysSurviveADirectUpgradeFromVersion2`, `TestVersion2IsRememberedAcrossRestartsForTheLifetimeOfAKey` and `TestNodeThatMissedVersion2LearnsOfItsKeys`. On real processes, 40 of 40 repeats got their first ID at gateways of both sites, against 20 before.
