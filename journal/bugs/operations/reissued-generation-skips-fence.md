# A substitution with a used generation succeeded without a fence

Status: fixed

- **Found by:** a model testing site substitution. `substitute-site` exited with 0, deletes needed no fence, and the first substitute served a deleted object 61 s later.
- **Cause:** the survivor took every standby with the current generation for a repetition of the command.
- **Fix:** a repetition needs the recorded or the current incarnation. Any other is refused, also by `--check`, and `init standby --generation` issues a higher one.
- **Cost:** none.
- **Tests:** `TestStandbyOfAUsedGenerationStaysPassiveAndIsRefused`, `TestStandbyGenerationCanBeRaisedButNotReused`.
