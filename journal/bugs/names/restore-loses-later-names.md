# A restore loses every S3 write since the backup

Status: open

**Found by** a model reviewing the journal.

**How it shows.** After a restore and `accept-name-loss`, a key that was created since the backup answers 404. One that was overwritten or deleted has its old
object again, or answers 503 once that is collected. The bytes of the lost keys stay, and can be neither listed nor erased. An accepted loss after a rollback of both sites has the same effect.

**Cause.** Names exist only in the table. A needle proves no commit, because refused PUTs have needles too.

**Design of the fix.** It has not been built.

1. The response to a write returns the committed rows with their version, including the tombstones of parts and the row of the garbage queue. The receipt keeps them until the outbox is trimmed, for repetitions.
2. The gateway appends them to a log beside its delete log, and sends them to a second gateway as it does deletes. It acknowledges only after both are synced. That sync replaces the one of `name-version`.
3. The restore reads those logs from the backup's start on, and pushes their rows after the backup's. The higher version wins, so neither order nor repetition matters, and no condition is evaluated again.
4. An unacknowledged write may be missing, although later ones depended on it. So the restore drops an object whose bucket is absent, and a garbage row's IDs that a restored row still names.
5. If every gateway's log, or its copy, covers the interval, the restore imports the acceptance itself and keeps public buckets public. Otherwise it names the gaps, and `accept-name-loss` stays necessary.
6. `accept-name-loss` replays the same logs first, which also covers a rollback of both sites.
7. `admin list` and `erase` take named objects that no row reaches.

**Open questions.** The log holds names in clear text, while the table's tombstones do not, so it needs a retention: until the second backup after a record, for example.
A cheaper log of keys alone would let those keys answer 503, but could not bring them back.

**Expected cost.** One call within the site and about 250 bytes on two nodes for each write.

**Test.** `TestRestoreKeepsTheWritesOfNamesSinceTheBackup` is expected to fail. Its cluster needs gateways once they hold the log.
