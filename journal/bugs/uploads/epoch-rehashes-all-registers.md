# In a large site, a node's transfer of registers could outlast the next epoch.

Status: fixed

- **Found by** a model measuring the cost of an epoch for 1,500 nodes, in `BenchmarkPlanTransfers` on a saturated machine. No cluster of that size was run.
- **Cause:** after each restart, every node scored each of its registers three times against every node. That took 17 s for 225,000 registers, which 50,000 keyed uploads/s leave, and 106 s for a full table of 1 GiB. Epochs can follow every 15 s, and a transfer for an earlier one is refused. So a flapping node would have kept refills from ending, and `safe-to-restart` waits for those.
- **Fix:** a register is skipped once stable members of three racks outrank every changing one. The same runs took 1.5 s and 8.7 s.
- **Tests:** `TestTransferSkipsOnlyRegistersThatKeepTheirHolders`. `TestFlappingNodeFailsNoRegisterWhileNoTransferEnds` shows that uploads do not depend on the transfers.
- **Cost:** none. Each node still fetches the layout, 104 KB at that size, at every revision.
