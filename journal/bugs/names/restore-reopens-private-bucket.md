# A restore published a bucket that had been made private

Status: fixed

**Found by** a model testing the leads of other reports.

**How it showed.** A bucket's policy was deleted after the backup. After the restore and `accept-name-loss`, anonymous reads got 200.

**Cause.** The restore imported the buckets' settings unchanged.

**Fix.** It removes each bucket's public ACL and policy and prints the bucket's name, unless the operator passes `--keep-public-buckets`. An accepted loss after a rollback of both sites still reverts a bucket's settings, as it does [any write](restore-loses-later-names.md).

**Cost.** Public reads get 403 after a restore until the policies are put again.

**Test.** `TestRestoreMakesBucketsPrivateUnlessTheOperatorKeepsThem`.
