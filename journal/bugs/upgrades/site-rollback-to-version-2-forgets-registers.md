# A site that returned from before the upgrade gave keys and signed paths a second object

Status: fixed

- **Found by** a model testing the detection of old register logs.
- **Symptom:** site a started from copies of its disks of `4475eda`. Of 60 keys and paths that had been used since, 20 took a second object in the next seconds.
- **Cause:** its nodes used epoch 0 as soon as they had the list of nodes, before the directory had found its rollback. Their reports could also vouch for the old logs, and a key of epoch 0 was never taken for lost.
- **Fix:** a node that starts without a layout uses epoch 0, and vouches for its log, only after a heartbeat under version 2 without an upload problem. A leader withholds that confirmation until the other site has confirmed a push, which its allocations need too. Otherwise the log takes the loss time of the first layout. In the rerun, the 30 registers of site a got 503 and the others their first ID.
- **Tests:** `TestVersion2LogIsUsedOnlyAfterACurrentDirectoryConfirmsVersion2`, `TestLeaderConfirmsVersion2OnlyAfterContactWithTheOtherSite`, `TestRolledBackVersion2LogReportsTheLossOfEpoch0`.
- **Cost:** after such a rollback, the site's gateways refuse every unknown key for 75 minutes. Under version 2, a restarted gateway answers tus with 503 until its site can open volumes. Processes that return with an earlier build lack the fix, so upgrade the old disks before they start.
