# After a substitution, a backup could list the replaced site's nodes

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** site b was substituted while it ran. Up to 3 of 5 backups in site a then listed the old nodes and none of the substitute's, with exit status 0. Their restore asked for the replaced nodes.
- **Cause:** the command accepted any generation of the other site, and tried the configured addresses as well as the saved ones. A fenced directory still reports its status.
- **Fix:** once `DATA_DIR/members` has a generation, the command accepts only that one. A restore, whose `data_dir` is moved aside, still accepts any.
- **Cost:** none.
- **Test:** `TestBackupDoesNotListTheNodesOfAReplacedSite`.
