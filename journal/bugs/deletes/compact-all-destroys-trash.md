# `admin compact --all` destroyed the trash without a flag

Status: fixed

- **Found by** a model ranking the documented behaviour. An operator who only wanted space, or followed the advice of `erasure-status`, ended the recovery of every recent delete.
- **Fix:** `--all` keeps the trash unless `--purge-trash` is given. The request always has that field, so a node of version 5 refuses it. A leader of version 5 would ignore it, so the gateway refuses until version 6 is committed.
- **Unchanged:** `compact VOLUME` purges. Scripts use it to erase an object, and would silently stop doing so.
- **Tests:** `TestCompactionKeepsTheTrashOrIsRefused`, and the recovery after a compaction in `trash_test.go`.
