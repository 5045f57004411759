# A substitute whose directory was rebuilt quickly refused deletes

Status: fixed

- **Found by** a model testing the substitution of a site.
- **Symptom:** a substitute's directory was destroyed and bootstrapped at once. It took uploads, but deletes got 503 and `status` called the site a standby, until the survivor's leader changed.
- **Cause:** a leader exchanged deployment records only while the link was down, or while its records differed from the other site's last response. The survivor's last response came from the lost directory, and was equal. The new directory had neither records nor a response, which also counted as equal.
- **Fix:** a leader also calls while it lacks the record of its own generation.
- **Cost:** none. A standby's link is down, so it made these calls already.
- **Test:** `TestRebuiltSubstituteFetchesTheDeploymentRecords`.
