# An outage of 55 s opened a gap that needed an operator

Status: fixed

- **Found by** a model testing the name table.
- **Symptom:** all processes were down for 55 s. `status` reported a gap of 62 s, and expired objects got 503 until `confirm-time`.
- **Cause:** the age of the last commit, up to 10 s, counted against the limit of a minute.
- **Fix:** the limit for [a measured outage](fast-clocks-expire-objects-early.md), and for a gap that closes gradually, is 75 s.
- **Test:** `TestOutageOfAMinuteNeedsNoOperator`.
- **Cost:** none.
