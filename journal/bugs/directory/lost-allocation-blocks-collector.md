# A volume that its writer never learned of blocked the search for that writer's abandoned parts.

Status: fixed

**Found by** a model testing the directory.

**How it showed.** After an orderly restart of the leader during an allocation, `admin compact --all` said "its length is unconfirmed" with every process healthy.

**Cause.** The volume stayed open without files, and a store reported an acknowledged count only for a file.

**Fix.** The count comes from the claim table, and is 0 for a write replica that the process has not created.

**Test.** `TestAcknowledgedEndDoesNotDependOnTheFile`.

**Cost.** None.
