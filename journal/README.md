# Journal

Each entry records one decision: the problem, the options with their numbers, what failed, and the choice. Entries
describe the code as it was when they were written; [docs/](../docs/architecture.md) describes the present.

[Bugs](bugs.md) lists one entry for each bug, [search-results](search-results.md) the searches for them, and [relaxed-checks](relaxed-checks.md) the checks that were weakened.
[unexplained-failures](unexplained-failures.md) has the failures that came now and then.

| entry | question |
|---|---|
| **Design** | |
| [design](design.md) | What does the system start from, and which designs were rejected? |
| [rpc-transport](rpc-transport.md) | How do object bytes travel between processes at the least CPU? |
| [cluster-versions](cluster-versions.md) | How do builds of two releases run together, and when can they roll back? |
| [multiplexing](multiplexing.md) | Why do control calls share one connection? |
| [link-transport](link-transport.md) | How do uploads keep their latency on a link that loses packets? |
| [link-sharing](link-sharing.md) | How do clips, repairs and other TCP flows share a narrow link? |
| [machine-tail](machine-tail.md) | Where does an upload spend its time between separate machines? |
| [layers](layers.md) | How were the packages grouped and the terms renamed? |
| **Gateway** | |
| [http-server](http-server.md) | Which HTTP server sends a verified needle most cheaply? |
| [admission-control](admission-control.md) | What keeps goodput up under overload? |
| [link-monitor](link-monitor.md) | How does a saturated gateway notice a cut link in time, without false alarms? |
| [read-steering](read-steering.md) | How does a read avoid a slow store before the directory notices? |
| [hard-disk-reads](hard-disk-reads.md) | What keeps hedges and degraded reads from overloading hard disks? |
| [degraded-reads](degraded-reads.md) | Should a read of a dead fragment holder decode, or fetch from the other site? |
| [upload-hedging](upload-hedging.md) | How does an upload that needs four replicas get around a slow one? |
| [stall-collapse](stall-collapse.md) | Why did a stall of 100 ms become seconds of overload at 70% load? |
| [orphans](orphans.md) | How is the losing copy of a hedged upload erased after a crash? |
| [volume-map](volume-map.md) | How does a gateway hold the routes of 10 million volumes? |
| [read-policy](read-policy.md) | How does one loop choose and hedge the sources of a read? |
| [gray-store](gray-store.md) | Why did images take over 250 ms around a paused or slow store? |
| [viral-clips](viral-clips.md) | How does a hot clip reach 1,500 gateways? |
| [writer-policy](writer-policy.md) | When is an append overdue? |
| [limiter](limiter.md) | How does one type of limiter serve every resource? |
| [upload-registers](upload-registers.md) | Where do idempotency keys and resumable uploads keep their state? |
| [overload](overload.md) | When should a request be refused at once, and when should it wait? |
| [dark-site](dark-site.md) | What does an app see when its site drops every packet? |
| [slow-clients](slow-clients.md) | How do thousands of slow transfers fit into the memory limit? |
| **Store** | |
| [volume-files](volume-files.md) | How are a copy's files laid out, indexed and recovered? |
| [volume-io](volume-io.md) | Should appends and reads be buffered, direct or mapped? |
| [store-start](store-start.md) | How long does a start take, and how much memory does a needle? |
| [store-leases](store-leases.md) | How does every read check a lease and a tombstone without a lock? |
| [store-tombstones](store-tombstones.md) | How do deletes outlive both directories, and which window remains? |
| [store-fencing](store-fencing.md) | Which needle count may a fenced original report? |
| [seal-quorum](seal-quorum.md) | How many restarted originals does a final length need? |
| [job-pipeline](job-pipeline.md) | Why do repair, compaction and conversion share one pipeline? |
| [job-throughput](job-throughput.md) | What kept conversions and repairs from using idle disks? |
| [background-pacing](background-pacing.md) | How do jobs use an idle disk fully and yield to reads? |
| [degraded-goodput](degraded-goodput.md) | What do a paused node and background work cost at the peak? |
| [damaged-files](damaged-files.md) | What does a damaged file still serve? |
| [hard-disk-writes](hard-disk-writes.md) | Does a journal or a zeroed extent make appends cheaper on hard disks? |
| [disk-queue](disk-queue.md) | In which order does a disk serve reads, appends and jobs? |
| [background-budget](background-budget.md) | How much disk time do erasure and scrubbing take? |
| **Directory** | |
| [consensus-recovery](consensus-recovery.md) | How does Raft stay safe when a member's disk was rolled back? |
| [consensus-storage](consensus-storage.md) | Where do the log, the state and the snapshots live? |
| [directory-sync](directory-sync.md) | How do two sites agree without a shared majority? |
| [directory-tombstones](directory-tombstones.md) | How are 20,000 deletes a second stored and handed to the stores? |
| [directory-control-loop](directory-control-loop.md) | How does the leader find work among 10 million volumes? |
| [detector](detector.md) | How is a slow node told from jitter, overload and a bad link? |
| [directory-scale](directory-scale.md) | What limited the directory at 2 x 1,500 nodes and 10 million volumes? |
| [directory-separate-machines](directory-separate-machines.md) | What still limited it once each member had a machine? |
| [directory-wake-ups](directory-wake-ups.md) | Why did an almost idle directory cost a fifth as much as the nodes? |
| [size-limits](size-limits.md) | Which messages can outgrow a limit, and what does a member do on a full disk? |
| [handshake-storm](handshake-storm.md) | Why did a restart of all nodes keep the directory down? |
| [scaling-runs](scaling-runs.md) | How does goodput scale on separate machines, and does P4 hold at 1,000 nodes? |
| [allocation-storm](allocation-storm.md) | Why did the directories not recover when all gateways opened volumes at once? |
| [recovery-rules](recovery-rules.md) | What proves a volume's length, and that a shard may be removed? |
| [fresh-audits](fresh-audits.md) | When may the status say "safe"? |
| [label-clashes](label-clashes.md) | What happens to two disks with one ID? |
| [directory-rollback](directory-rollback.md) | How does a directory notice that it has lost committed state? |
| [directory-failover](directory-failover.md) | How soon do writes resume after a leader's fault? |
| [detector-simplification](detector-simplification.md) | Which of the detector's rules are needed? |
| [partners](partners.md) | Which machines should share volumes? |
| [part-collection](part-collection.md) | How are the parts of abandoned uploads found? |
| [expiry](expiry.md) | How do objects expire without a tombstone each? |
| [deleted-objects](deleted-objects.md) | How are deleted objects recovered, taken down and proved erased? |
| [lifetime](lifetime.md) | What grows in five simulated years? |
| [dropped-volumes](dropped-volumes.md) | What do restarts and expiry leave behind? |
| [control-plane-cpu](control-plane-cpu.md) | Where did the CPU time of calls, probes and deletes go, and why did 1,000 local nodes collapse? |
| [control-call-cost](control-call-cost.md) | Why did 20,000 deletes a second overload the leader? |
| [past-scaling-runs](past-scaling-runs.md) | How did earlier builds scale? |
| **Speed** | |
| [baseline](baseline.md) | Which commit and figures is later speed work measured against? |
| [memory-limit](memory-limit.md) | How does a node stay within a small machine's memory? |
| [record-cache](record-cache.md) | Why does a store cache records itself, and append past the page cache? |
| [zero-copy](zero-copy.md) | When does a splice beat a copy, and how can the ring be reused under it? |
| [checksum](checksum.md) | What do vector instructions save on CRC32C? |
| [wake-ups](wake-ups.md) | Why did context switches lead every profile, and what removed them? |
| [tail-at-peak](tail-at-peak.md) | What ends the search for the main number, and what else was tried on the upload path? |
| [delete-spacing](delete-spacing.md) | Why are overlapping deletes committed only a few times a second? |
| [low-level-optimizations](low-level-optimizations.md) | Do splicing, raw system calls and assembly pay between separate machines? |
| [past-measurements](past-measurements.md) | Which figures did earlier builds have? |
| [production-benchmark](production-benchmark.md) | How fast is the mix on emulated hard disks, and where does the tail come from? |
| [flash-tier](flash-tier.md) | How do volumes move from flash to hard disks? |
| **Tools** | |
| [operator-interface](operator-interface.md) | How do status, listing and restore work while parts are down? |
| [bulk-transfers](bulk-transfers.md) | How do `put`, `get` and `delete` handle 100,000 files and resume? |
| [benchmark-method](benchmark-method.md) | How does the load generator verify every byte and stay cheap? |
| [link-emulator](link-emulator.md) | How is the link between the sites emulated without root? |
| [status-page](status-page.md) | How does the status page refresh without losing its state? |
| [inventory](inventory.md) | How are billions of objects listed and exported? |
| **Verification** | |
| [fault-harness](fault-harness.md) | How do faults get into real processes, and does the checker find bugs? |
| [power-loss](power-loss.md) | What did power loss on separate machines show? |
| [assumption-audit](assumption-audit.md) | Do the libraries and system calls behave as the code assumes? |
| [audit](audit.md) | Does an independent black-box check confirm the promises? |
| [one-checker](one-checker.md) | Which rules does the merged checker have? |
| [recovery-review](recovery-review.md) | What did an independent reading of the recovery code find? |
| [feature-review](feature-review.md) | What did one of expiry, trash and uploads find? |
| [late-review](late-review.md) | What did one of dropped volumes, the multiplexer and the register log find? |
| [simulator](simulator.md) | How does the whole system run on virtual time, and what did that find? |
| [simulator-coverage](simulator-coverage.md) | What did checks of signed URLs, takedowns and parts find, and where does the simulator spend its time? |
