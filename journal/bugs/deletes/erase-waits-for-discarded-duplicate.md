# `erase --wait` waited for `trash_retention` after the directory had discarded a duplicate.

Status: fixed

- **Found by:** a model testing the fixes to erasure, before their release.
- **Symptom:** after a gateway's crash during keyed uploads, 10 of 60 rows stayed `pending`.
- **Cause:** `erase` purges an equal needle only if it has a discard mark, and the directory's discards of duplicates had none.
- **Fix:** the directory commits the mark with the tombstone.
- **Test:** `TestDuplicateThatTheDirectoryDiscardsHasADiscardMark`.
- **Cost:** one mark for each duplicate.
