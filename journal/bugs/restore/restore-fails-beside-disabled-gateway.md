# A restore failed without a remedy if a gateway had been disabled since the backup

Status: fixed

**Found by** a model checking recorded requests.

**Cause.** The restore needs that gateway's delete log, and reported only an unknown method.

**Fix.** The error names the remedies. The refusal stays, since that log may have the only record of a delete.

**Test.** `TestRestoreNamesTheRemedyForADisabledGateway`.

**Cost.** None.
