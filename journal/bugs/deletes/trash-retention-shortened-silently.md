# `trash_retention` was shortened silently

Status: fixed

- **Found by** a model ranking the known issues. With `168h` and an `erase_deadline` of `72h`, `--check` printed 168 h, and the planner used 36 h.
- **Fix:** an assigned value above half of the deadline is an error. The default shrinks to fit, and `--check` prints the result. Refusing the default too would have stopped members whose settings name only a deadline.
- **Test:** `TestOnlyTheDefaultTrashRetentionShrinksToFitTheEraseDeadline`.
