# A backup that did not reach the other site was refused after its substitution

Status: fixed

- **Found by** a model testing recovery.
- **Symptom:** the restore of a `--from-disk` backup from the survivor needed `--accept-incomplete`. It named the replaced site's gateways as unread, and gaps in the substitute's logs that ended before the backup.
- **Cause:** such a backup had no [position](substitution-makes-backup-incomplete.md) of the other site's directory, so every logged registration and gap of that site counted as later. A live backup during an outage of that site had none either.
- **Fix:** both record the latest position that the own directory has seen. The restore still expects each gateway that the other site's current directory has logged, because the backup does not list them.
- **Test:** `TestBackupWithoutTheOtherSiteExpectsOnlyTheGatewaysOfItsCurrentDirectory`, `TestBackupNeedsNeitherTheOtherSiteNorARunningMember`.
- **Cost:** a field of a message.
