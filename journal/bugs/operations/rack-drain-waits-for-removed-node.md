# After a rebuild, `drain --rack --wait` waits without end for a node that was removed earlier

Status: fixed

- **Found by:** a model testing the fix of [the drain that missed an unregistered node](rack-drain-misses-unregistered-node.md). The rack was empty, the command still waited after 100 s, and only `confirm-destroyed` ended the wait.
- **Cause:** that fix waited for every unregistered node. A rebuilt directory has no record of removals, so it lists removed and lost nodes as unregistered too.
- **Fix:** unregistered nodes hold the command up only while the site fails its audit. Once it passes, the registered nodes have every copy, and any file on another node is surplus, as on a dead node whose copies were rebuilt.
  The command then lists the rack's nodes again, since one that has just registered may be why the audit passed.
- **Rejected:** a timeout, after which the command would again succeed while a late node holds required copies.
- **Cost:** an audit for each poll while the rack is empty and a node is unregistered. With such a node, a volume that fails the audit for another reason also holds the command up.
- **Tests:** `TestDrainOfARackIgnoresUnregisteredNodesOnceTheAuditPasses`, `TestDrainOfARackFailsIfItsNodeRegistersDuringTheAudit`.
