# A restart hid an old register log from the leader that could refute it

Status: fixed

- **Found by** a model testing the fixes of uploads. A site started from old disks during a cut, and its nodes restarted before the link returned. 10 of 20 keys took a second object, and 20 of 20 tus uploads got 404.
- **Cause:** the log's time advanced while the other site had not answered [the check](../../../docs/design/registers.md#old-logs), and the next process checked that later time.
- **Fix:** the log keeps the earliest unchecked time for each directory. A directory gets no position until that time is durably cleared, so an intact log cannot look old.
- **Test:** `TestOldLogIsDetectedAfterRestartsDuringACut`.
- **Cost:** a new kind of record, which earlier builds ignore, and up to two more syncs at a node's start.
