# A substitution leaves live duplicates of deleted objects.

Status: open

- **Found by:** a model reviewing the journal, with the simulator's kind `substitute-site`.
- **Symptom:** about a quarter of the seeds at `-duration 10s` end with "deleted or expired object is not erased". `erasure-status` answers `pending` and names the duplicate.
- **Cause:** in three traced seeds, a gateway of the old site answered a repeat while the directories were cut off from each other, so its discard never left that site. The register is probably lost with it, and then `findWinner` can prove no winner.
- **Fix:** keeping [unverified winners](unreported-winner-keeps-duplicate.md) did not help: 3 of 12 seeds still fail. Not built: matching the needle with a deleted object whose record names the same register.
- **Test:** `TestDuplicateWhoseRegisterIsLostFollowsItsWinner`, expected to fail.
- **Cost:** none.
