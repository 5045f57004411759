# The benchmark of a large directory no longer started

Status: fixed

- **Found by:** a model staging [failed deletes](../directory/member-rejoin-fails-deletes.md). `haystore-lab scale nodes` ended with "no directory member answered".
- **Cause:** two preloaded sites look like two restarted ones, which grant no lease before their nodes report. The simulator asks for a lease before it starts its nodes.
- **Fix:** the script and the documented command set `directory.unattended_restart`. The simulated nodes have no marks that could reveal a rollback.
- **Cost:** none.
- **Test:** none in CI. `scripts/directory-scale.sh` failed before the fix, and completes after it.
