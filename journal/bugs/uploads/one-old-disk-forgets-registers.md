# One node with an old `data_dir` made registers look unused

Status: fixed

- **Found by** a model testing the storage core. After one node's restart, another's rollback and a third's stop, 25 of 60 used signed paths took other content, and all 60 tus uploads got 404.
- **Cause:** a holder never got the values that it missed during a restart, and an old log has the same ID. The two were a majority for "empty".
- **Fix:** a node reports the layout's revision at its start. A member from before that leaves and joins in one epoch, so the transfer refills it. [Two old copies at once](registers-lost-with-their-holders.md), or [one before the other holder's transfer](refill-skips-last-holder.md), can still lose a value.
- **Test:** `TestRestartedHoldersAreRefilled`.
- **Cost:** each restart begins an epoch. Every node of the site then scans its table, which was not measured in a large site, and objects that are [unsettled](../../../docs/design/registers.md#unknown-outcomes) at that moment stay. The report has a new field.
