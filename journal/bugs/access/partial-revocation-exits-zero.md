# A revocation that only one site has exits with 0

Status: fixed

- **Found by:** a model reviewing the journal. During a cut, `key revoke` printed that gateways refuse the key within 60 s, and the other site still accepted it.
- **Cause:** the command only warned if one site lacked the change.
- **Fix:** `key revoke` and `tenant set` exit with 1 until both sites have it, and any replaced site is fenced. `key create` still warns, since its repeat would create another key.
- **Test:** `TestRevocationSucceedsOnlyOnceBothSitesHaveIt`.
