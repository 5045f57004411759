# After a substitution, a backup could list the replaced site's nodes

Status: fixed

- **Found by** a model testing the operator's tools. A model testing uploads found what the first fix had left.
- **Symptom:** site b was substituted while it ran. Up to 3 of 5 backups in site a then listed the old nodes and none of the substitute's, with exit status 0. Their restore asked for the replaced nodes.
- **Cause:** the command accepted any generation of the other site, and tried the configured addresses as well as the saved ones. A fenced directory still reports its status.
- **Fix:** the command takes the other site's generation and addresses from its own directory's leader, and accepts only that generation. If the leader does not answer that call, the backup says that it does not list the other site. A restore, whose `data_dir` is moved aside, still accepts any generation.
- **What failed:** the first fix took the generation only from `DATA_DIR/members`. That file lags by up to 5 s on a running member, and for as long as a member is stopped.
- **Cost:** one more call per backup.
- **Tests:** `TestBackupDoesNotListTheNodesOfAReplacedSite`, `TestBackupOnAMemberThatMissedTheSubstitutionListsTheSubstitute`.
