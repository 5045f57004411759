# The runbook of a rebuild passes `--new-cluster`

Status: fixed

**Found by** a model testing the restore.

**How it showed.** After that runbook was followed in both sites, a live object whose holders were stopped answered 404 instead of 503.

**Cause.** The runbook referred to the deployment's bootstrap command, which had gained the flag.

**Fix.** The runbooks of rebuilds and of the restore say "without `--new-cluster`". It has no cost.

**Test.** No Go test reads that wording. `TestNewDirectoriesDenyNoKeyOfStoppedStores` covers a bootstrap without the flag.
