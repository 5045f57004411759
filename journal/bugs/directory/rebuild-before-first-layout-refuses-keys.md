# A directory that is lost in a new cluster's first second declares the site's registers lost

Status: open

- **Found by** a model testing the fixes of cluster version 5.
- **Symptom:** all members of one directory were destroyed right after a new cluster's first upload, and bootstrapped again. In both runs in which no node had a register layout yet, 21 and 13 of 40 new keys got 503. With a layout on the nodes, none did. In four of seven starts, a node had one by the end of that upload.
- **Cause:** only a node's layout shows that its log has outlasted the directory. Without one, the rebuilt directory records [the loss of the site](../uploads/registers-lost-with-their-holders.md), and keys are refused for 75 minutes.
- **Why it stays:** the same heartbeats and reports come from a used site whose nodes have [restarted without their logs](../uploads/deleted-register-logs-count-as-complete.md), and whose directory is lost before it has sent them the layout. Accepting keys there gives second objects, so both cases are refused.
- **Rejected, and not built:** a reply by which the first directory tells a node that it has no layout. Every node would need it, but the directory commits the layout within 200 ms of the last node's first report, so a node without that reply remains likely. Delaying the first volume until the nodes have a layout would make every upload of a new cluster depend on the registers.
- **Test:** `TestRebuildBeforeTheFirstLayoutRecordsNoLoss` is expected to fail.
