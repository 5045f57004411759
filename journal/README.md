# Journal

Each entry records one decision: the problem, the options with their numbers, what failed, and the choice. Entries
describe the code as it was when they were written; [the manual](../docs/README.md) describes the present.
[Bugs](bugs/README.md) has one entry for each bug, by area.

## Key decisions

- [design](decisions/system/design.md): What does the system start from, and which designs were rejected?
- [directory-sync](decisions/directory/directory-sync.md): How do two sites agree without a shared majority?
- [consensus-recovery](decisions/directory/consensus-recovery.md): How does Raft stay safe when a member's disk was rolled back?
- [name-table](decisions/directory/name-table.md): How do mutable names keep the four promises in two sites?
- [recovery-rules](decisions/directory/recovery-rules.md): What proves a volume's length, and that a shard may be removed?
- [upload-hedging](decisions/gateway/upload-hedging.md): How does an upload that needs four replicas get around a slow one?
- [link-transport](decisions/transport/link-transport.md): How do uploads keep their latency on a link that loses packets?
- [volume-files](decisions/store/volume-files.md): How are a copy's files laid out, indexed and recovered?
- [flash-tier](decisions/store/flash-tier.md): How do volumes move from flash to hard disks?
- [cluster-versions](decisions/system/cluster-versions.md): How do builds of two releases run together, and when can they roll back?
- [simulator](decisions/testing/simulator.md): How does the whole system run on virtual time, and what did that find?

## Decisions: system

| entry | question |
|---|---|
| [design](decisions/system/design.md) | What does the system start from, and which designs were rejected? |
| [cluster-versions](decisions/system/cluster-versions.md) | How do builds of two releases run together, and when can they roll back? |
| [old-versions](decisions/system/old-versions.md) | How was the support for running beside versions 1 to 4 removed? |
| [manual-size](decisions/system/manual-size.md) | What belongs in the manual, and what in package comments? |
| [layers](decisions/system/layers.md) | How were the packages grouped and the terms renamed? |
| [memory-limit](decisions/system/memory-limit.md) | How does a node stay within a small machine's memory? |
| [memory-budget](decisions/system/memory-budget.md) | How do all roles of a node share one memory limit without a deadlock? |
| [wake-ups](decisions/system/wake-ups.md) | Why did context switches lead every profile, and what removed them? |
| [low-level-optimizations](decisions/system/low-level-optimizations.md) | Do splicing, raw system calls and assembly pay between separate machines? |

## Decisions: transport

| entry | question |
|---|---|
| [rpc-transport](decisions/transport/rpc-transport.md) | How do object bytes travel between processes at the least CPU? |
| [multiplexing](decisions/transport/multiplexing.md) | Why do control calls share one connection? |
| [one-connection-per-pair](decisions/transport/one-connection-per-pair.md) | When does a pair of nodes get a second connection, and what bounds redundant reads? |
| [link-transport](decisions/transport/link-transport.md) | How do uploads keep their latency on a link that loses packets? |
| [link-sharing](decisions/transport/link-sharing.md) | How do clips, repairs and other TCP flows share a narrow link? |

## Decisions: gateway

| entry | question |
|---|---|
| [http-server](decisions/gateway/http-server.md) | Which HTTP server sends a verified needle most cheaply? |
| [tenants](decisions/gateway/tenants.md) | How do objects get an owner, keys a revocation and tenants a usage, without a row for each object? |
| [s3-api](decisions/gateway/s3-api.md) | How does S3 share the gateway, and where does it differ from AWS? |
| [migration](decisions/gateway/migration.md) | How does a bucket move from another S3 service while it serves? |
| [lifecycle-rules](decisions/gateway/lifecycle-rules.md) | How do keys expire without a scan of their bucket, and never early? |
| [s3-applications](decisions/gateway/s3-applications.md) | How do tags, ACLs and metadata change without a copy, and without losing the object? |
| [admission-control](decisions/gateway/admission-control.md) | What keeps goodput up under overload? |
| [link-monitor](decisions/gateway/link-monitor.md) | How does a saturated gateway notice a cut link in time, without false alarms? |
| [read-steering](decisions/gateway/read-steering.md) | How does a read avoid a slow store before the directory notices? |
| [hard-disk-reads](decisions/gateway/hard-disk-reads.md) | What keeps hedges and degraded reads from overloading hard disks? |
| [degraded-reads](decisions/gateway/degraded-reads.md) | Should a read of a dead fragment holder decode, or fetch from the other site? |
| [upload-hedging](decisions/gateway/upload-hedging.md) | How does an upload that needs four replicas get around a slow one? |
| [stall-collapse](decisions/gateway/stall-collapse.md) | Why did a stall of 100 ms become seconds of overload at 70% load? |
| [upload-outcomes](decisions/gateway/upload-outcomes.md) | How does an erasure find the uploads that a crashed gateway never answered? |
| [orphans](decisions/gateway/orphans.md) | How is the losing copy of a hedged upload erased after a crash? |
| [two-of-three](decisions/gateway/two-of-three.md) | How does an upload avoid waiting for one slow store? |
| [upload-work](decisions/gateway/upload-work.md) | Which packets, wake-ups and transfers does an upload not need? |
| [last-attempt-wins](decisions/gateway/last-attempt-wins.md) | How is it erased without its gateway? |
| [volume-map](decisions/gateway/volume-map.md) | How does a gateway hold the routes of 10 million volumes? |
| [read-policy](decisions/gateway/read-policy.md) | How does one loop choose and hedge the sources of a read? |
| [gray-store](decisions/gateway/gray-store.md) | Why did images take over 250 ms around a paused or slow store? |
| [viral-clips](decisions/gateway/viral-clips.md) | How does a hot clip reach 1,500 gateways? |
| [stored-headers](decisions/gateway/stored-headers.md) | Where are an object's headers and its time? |
| [shared-segments](decisions/gateway/shared-segments.md) | How do players that read slowly, seek and leave share a clip? |
| [writer-policy](decisions/gateway/writer-policy.md) | When is an append overdue? |
| [limiter](decisions/gateway/limiter.md) | How does one type of limiter serve every resource? |
| [upload-registers](decisions/gateway/upload-registers.md) | Where do idempotency keys and resumable uploads keep their state? |
| [first-attempt-claims](decisions/gateway/first-attempt-claims.md) | How does a retry avoid a duplicate without ever discarding an acknowledged first attempt? |
| [register-calls](decisions/gateway/register-calls.md) | What does a failed holder cost an upload with a register, and what do its calls? |
| [token-affinity](decisions/gateway/token-affinity.md) | How does a first attempt return to its token's gateway through a balancer? |
| [upload-tokens](decisions/gateway/upload-tokens.md) | How does a retry stay safe if the first attempt has no register? |
| [upload-cost](decisions/gateway/upload-cost.md) | What do a key and the wake-ups cost an upload? |
| [upload-gateways](decisions/gateway/upload-gateways.md) | How does a large site keep few volumes open? |
| [register-restarts](decisions/gateway/register-restarts.md) | What is the vote of a restarted holder worth? |
| [overload](decisions/gateway/overload.md) | When should a request be refused at once, and when should it wait? |
| [early-refusal](decisions/gateway/early-refusal.md) | Where should the backlog of an overload wait, and for how long? |
| [admission-scheduler](decisions/gateway/admission-scheduler.md) | How does a node keep serving when clients retry at once and without end? |
| [batch-pacing](decisions/gateway/batch-pacing.md) | Why did bursts and backfills with production sizes still hurt ordinary requests? |
| [overload-profiles](decisions/gateway/overload-profiles.md) | Where does the CPU go after a restart under load, and beside batch traffic? |
| [short-queues](decisions/gateway/short-queues.md) | Why did a starved node refuse requests with few clients? |
| [balancer-tls](decisions/gateway/balancer-tls.md) | What do TLS and HTTP/2 gain and cost in the shipped balancers? |
| [direct-reads](decisions/gateway/direct-reads.md) | How do clients and balancers reach a holder among 4,100 nodes, without a map? |
| [dark-site](decisions/gateway/dark-site.md) | What does an app see when its site drops every packet? |
| [slow-clients](decisions/gateway/slow-clients.md) | How do thousands of slow transfers fit into the memory limit? |
| [tail-at-peak](decisions/gateway/tail-at-peak.md) | What ends the search for the main number, and what else was tried on the upload path? |
| [delete-spacing](decisions/gateway/delete-spacing.md) | Why are overlapping deletes committed only a few times a second? |

## Decisions: store

| entry | question |
|---|---|
| [volume-files](decisions/store/volume-files.md) | How are a copy's files laid out, indexed and recovered? |
| [volume-io](decisions/store/volume-io.md) | Should appends and reads be buffered, direct or mapped? |
| [store-start](decisions/store/store-start.md) | How long does a start take, and how much memory does a needle? |
| [store-leases](decisions/store/store-leases.md) | How does every read check a lease and a tombstone without a lock? |
| [store-tombstones](decisions/store/store-tombstones.md) | How do deletes outlive both directories, and which window remains? |
| [store-fencing](decisions/store/store-fencing.md) | Which needle count may a fenced original report? |
| [seal-quorum](decisions/store/seal-quorum.md) | How many restarted originals does a final length need? |
| [job-pipeline](decisions/store/job-pipeline.md) | Why do repair, compaction and conversion share one pipeline? |
| [job-throughput](decisions/store/job-throughput.md) | What kept conversions and repairs from using idle disks? |
| [background-pacing](decisions/store/background-pacing.md) | How do jobs use an idle disk fully and yield to reads? |
| [damaged-files](decisions/store/damaged-files.md) | What does a damaged file still serve? |
| [hard-disk-writes](decisions/store/hard-disk-writes.md) | Does a journal or a zeroed extent make appends cheaper on hard disks? |
| [background-seeks](decisions/store/background-seeks.md) | Which seeks of background work and degraded reads can be saved? |
| [disk-queue](decisions/store/disk-queue.md) | In which order does a disk serve reads, appends and jobs? |
| [record-cache](decisions/store/record-cache.md) | Why does a store cache records itself, and append past the page cache? |
| [zero-copy](decisions/store/zero-copy.md) | When does a splice beat a copy, and how can the ring be reused under it? |
| [checksum](decisions/store/checksum.md) | What do vector instructions save on CRC32C? |
| [routing-by-id](decisions/store/routing-by-id.md) | How do the two sites come to keep different images on flash, and what does that cost? |
| [seal-requests](decisions/store/seal-requests.md) | Why did flash disks fill, fail open volumes and lose their old images? |
| [flash-cache](decisions/store/flash-cache.md) | What does a read cache on flash gain, and how is it erased? |
| [flash-for-images](decisions/store/flash-for-images.md) | Which bytes stay on flash, and would a read cache do better? |
| [peak-yielding](decisions/store/peak-yielding.md) | When does background work wait for the end of a peak? |
| [flash-tier](decisions/store/flash-tier.md) | How do volumes move from flash to hard disks? |
| [purge-in-place](decisions/store/purge-in-place.md) | How do deleted bytes leave a stripe without a rewrite, and without a moment of less redundancy? |
| [wide-stripes](decisions/store/wide-stripes.md) | Which code do cold volumes get, from what age, and in which sites? |

## Decisions: directory

| entry | question |
|---|---|
| [consensus-recovery](decisions/directory/consensus-recovery.md) | How does Raft stay safe when a member's disk was rolled back? |
| [consensus-storage](decisions/directory/consensus-storage.md) | Where do the log, the state and the snapshots live? |
| [directory-sync](decisions/directory/directory-sync.md) | How do two sites agree without a shared majority? |
| [directory-tombstones](decisions/directory/directory-tombstones.md) | How are 20,000 deletes a second stored and handed to the stores? |
| [delete-backlog](decisions/directory/delete-backlog.md) | How do deletes lower the usage exactly, without reads in Raft's apply loop? |
| [resync](decisions/directory/resync.md) | How does a rebuilt site copy the old data? |
| [reused disks](decisions/directory/reused-disks.md) | How does a substitute site reuse disks? |
| [full-site](decisions/directory/full-site.md) | Which work gets the last free bytes of a site? |
| [directory-control-loop](decisions/directory/directory-control-loop.md) | How does the leader find work among 10 million volumes? |
| [detector](decisions/directory/detector.md) | How is a slow node told from jitter, overload and a bad link? |
| [directory-scale](decisions/directory/directory-scale.md) | What limited the directory at 2 x 1,500 nodes and 10 million volumes? |
| [directory-separate-machines](decisions/directory/directory-separate-machines.md) | What still limited it once each member had a machine? |
| [directory-wake-ups](decisions/directory/directory-wake-ups.md) | Why did an almost idle directory cost a fifth as much as the nodes? |
| [size-limits](decisions/directory/size-limits.md) | Which messages can outgrow a limit, and what does a member do on a full disk? |
| [handshake-storm](decisions/directory/handshake-storm.md) | Why did a restart of all nodes keep the directory down? |
| [allocation-storm](decisions/directory/allocation-storm.md) | Why did the directories not recover when all gateways opened volumes at once? |
| [recovery-rules](decisions/directory/recovery-rules.md) | What proves a volume's length, and that a shard may be removed? |
| [fresh-audits](decisions/directory/fresh-audits.md) | When may the status say "safe"? |
| [label-clashes](decisions/directory/label-clashes.md) | What happens to two disks with one ID? |
| [directory-rollback](decisions/directory/directory-rollback.md) | How does a directory notice that it has lost committed state? |
| [site-substitution](decisions/directory/site-substitution.md) | How does a standby replace a site, and how is the old one kept out? |
| [isolated-restart](decisions/directory/isolated-restart.md) | When may a site serve after a restart without the other site? |
| [name-table](decisions/directory/name-table.md) | How do mutable names keep the four promises in two sites? |
| [pair](decisions/directory/pair.md) | What can the directory and the name table share? |
| [range-recovery](decisions/directory/range-recovery.md) | How are many ranges witnessed, replaced, saved and restored? |
| [range-size](decisions/directory/range-size.md) | How large should a range of names be? |
| [ranges](decisions/directory/ranges.md) | How does the name table split, and leave the directory members? |
| [tombstone-trimming](decisions/directory/tombstone-trimming.md) | When may a deleted name be forgotten? |
| [name-lookups](decisions/directory/name-lookups.md) | How does a lookup avoid the range of its bucket, and the directory? |
| [one-round-trip](decisions/directory/one-round-trip.md) | How does an S3 PUT take one round trip, and why are there no pending rows? |
| [leader-leases](decisions/directory/leader-leases.md) | How does the name table read without a round trip, and what does an S3 GET still cost? |
| [directory-failover](decisions/directory/directory-failover.md) | How soon do writes resume after a leader's fault? |
| [detector-simplification](decisions/directory/detector-simplification.md) | Which of the detector's rules are needed? |
| [partners](decisions/directory/partners.md) | Which machines should share volumes? |
| [part-collection](decisions/directory/part-collection.md) | How are the parts of abandoned uploads found? |
| [elapsed-time](decisions/directory/elapsed-time.md) | Which clock may end an object? |
| [expiry](decisions/directory/expiry.md) | How do objects expire without a tombstone each? |
| [deleted-objects](decisions/directory/deleted-objects.md) | How are deleted objects recovered, taken down and proved erased? |
| [delete-feed](decisions/directory/delete-feed.md) | How does a consumer follow deletes without missing one? |
| [delete-history](decisions/directory/delete-history.md) | Where does `recover --since` find the deletes? |
| [cancelled-bindings](decisions/directory/cancelled-bindings.md) | When may a dead gateway's S3 object be deleted? |
| [key-history](decisions/directory/key-history.md) | How do S3 keys get a feed, recovery and erasure? |
| [key-changes](decisions/directory/key-changes.md) | Why did a new access key cost as much as all keys? |
| [upload-feed](decisions/directory/upload-feed.md) | How does a feed have every upload, without work for each? |
| [history-archives](decisions/directory/history-archives.md) | Where do 30 days of deletes fit? |
| [delete-priority](decisions/directory/delete-priority.md) | Why did a mass delete of batch priority delay other deletes by seconds? |
| [dropped-volumes](decisions/directory/dropped-volumes.md) | What do restarts and expiry leave behind? |
| [log-archive](decisions/directory/log-archive.md) | How does a wiped member rejoin under peak writes? |
| [control-plane-cpu](decisions/directory/control-plane-cpu.md) | Where did the CPU time of calls, probes and deletes go, and why did 1,000 local nodes collapse? |
| [control-call-cost](decisions/directory/control-call-cost.md) | Why did 20,000 deletes a second overload the leader? |

## Decisions: tools

| entry | question |
|---|---|
| [operator-interface](decisions/tools/operator-interface.md) | How do status, listing and restore work while parts are down? |
| [retry-budgets](decisions/tools/retry-budgets.md) | Which retries do the client and the balancers give up in an overload? |
| [site-failover](decisions/tools/site-failover.md) | Why did a dark site and its return cost the Go client most of its goodput? |
| [client-read-cost](decisions/tools/client-read-cost.md) | Why did the Go client collapse under a backlog, and what does a read cost it? |
| [client-write-hedging](decisions/tools/client-write-hedging.md) | When does the Go client replace an overdue upload or delete? |
| [bulk-transfers](decisions/tools/bulk-transfers.md) | How do `put`, `get` and `delete` handle 100,000 files and resume? |
| [deciding-benchmark](decisions/tools/deciding-benchmark.md) | What did the aged benchmark need in order to rank two builds, and what is its baseline? |
| [benchmark-method](decisions/tools/benchmark-method.md) | How does the load generator verify every byte and stay cheap? |
| [link-emulator](decisions/tools/link-emulator.md) | How is the link between the sites emulated without root? |
| [status-page](decisions/tools/status-page.md) | How does the status page refresh without losing its state? |
| [inventory](decisions/tools/inventory.md) | How are billions of objects listed and exported? |

## Decisions: testing

| entry | question |
|---|---|
| [ci-duration](decisions/testing/ci-duration.md) | How did CI get from 22 minutes to 12? |
| [fault-harness](decisions/testing/fault-harness.md) | How do faults get into real processes, and does the checker find bugs? |
| [flaky-in-process-tests](decisions/testing/flaky-in-process-tests.md) | Which in-process tests depend on the machine's speed? |
| [flaky-process-tests](decisions/testing/flaky-process-tests.md) | Why did the process tests fail in CI? |
| [one-checker](decisions/testing/one-checker.md) | Which rules does the merged checker have? |
| [simulator](decisions/testing/simulator.md) | How does the whole system run on virtual time, and what did that find? |
| [simulator-coverage](decisions/testing/simulator-coverage.md) | What did checks of signed URLs, takedowns and parts find, and where does the simulator spend its time? |

## Measurements

| entry | question |
|---|---|
| [full-size](measurements/full-size.md) | What do 2 x 500 nodes on 200 machines serve, and what do faults cost there? |
| [where-the-time-goes](measurements/where-the-time-goes.md) | How far is the mix from the limit of one machine, and what stands in the way? |
| [machine-tail](measurements/machine-tail.md) | Where does an upload spend its time between separate machines? |
| [degraded-goodput](measurements/degraded-goodput.md) | What do a paused node and background work cost at the peak? |
| [version-6-disks](measurements/version-6-disks.md) | What do the hard disks serve with a flash cache, routing and three write replicas? |
| [background-budget](measurements/background-budget.md) | How much disk time do erasure and scrubbing take? |
| [scaling-runs](measurements/scaling-runs.md) | How does goodput scale on separate machines, and does P4 hold at 1,000 nodes? |
| [cluster-size-runs](measurements/cluster-size-runs.md) | What did each run on 2 x 56 and 2 x 500 nodes show? |
| [failure-runs](measurements/failure-runs.md) | What did clients see in each run under a failure or overload? |
| [link-runs](measurements/link-runs.md) | What did each run across the link show, beside earlier builds? |
| [version-4-runs](measurements/version-4-runs.md) | Which runs are behind the sizing figures? |
| [version-5-figures](measurements/version-5-figures.md) | Which figures did the manual give up to cluster version 5? |
| [version-5-runs](measurements/version-5-runs.md) | What did the fixes of cluster version 5 cost in each run? |
| [lifetime](measurements/lifetime.md) | What grows in five simulated years? |
| [past-scaling-runs](measurements/past-scaling-runs.md) | How did earlier builds scale? |
| [baseline](measurements/baseline.md) | Which commit and figures is later speed work measured against? |
| [past-measurements](measurements/past-measurements.md) | Which figures did earlier builds have? |
| [production-benchmark](measurements/production-benchmark.md) | How fast is the mix on emulated hard disks, and where does the tail come from? |
| [aged-fleet](measurements/aged-fleet.md) | How is an aged fleet compressed into a benchmark, and what do the release and SeaweedFS reach there? |
| [soak](measurements/soak.md) | What grows in 95 minutes of faults and restarts? |
| [directory-4100-nodes](measurements/directory-4100-nodes.md) | Does one directory carry 4,100 nodes? |
| [power-loss](measurements/power-loss.md) | What did power loss on separate machines show? |

## Reviews

| entry | question |
|---|---|
| [assumption-audit](reviews/assumption-audit.md) | Do the libraries and system calls behave as the code assumes? |
| [audit](reviews/audit.md) | Does an independent black-box check confirm the promises? |
| [version-4-recorded-check](reviews/version-4-recorded-check.md) | Does cluster version 4 keep the promises under faults and through its upgrade? |
| [purge-flash-names-recorded-check](reviews/purge-flash-names-recorded-check.md) | Do purges in place, flash and S3 names keep the promises under faults? |
| [tenants-recorded-check](reviews/tenants-recorded-check.md) | Do tenants, stored headers and the feed of deletes keep their promises? |
| [recovery-review](reviews/recovery-review.md) | What did an independent reading of the recovery code find? |
| [feature-review](reviews/feature-review.md) | What did one of expiry, trash and uploads find? |
| [late-review](reviews/late-review.md) | What did one of dropped volumes, the multiplexer and the register log find? |
| [version-4-irreversible-steps](reviews/version-4-irreversible-steps.md) | What did staging the absence of evidence find in version 4? |
| [purge-flash-names-irreversible-steps](reviews/purge-flash-names-irreversible-steps.md) | What did it find in purges, the flash tier and the name table? |
| [substitution-irreversible-steps](reviews/substitution-irreversible-steps.md) | What did it find in the substitution of a site and the reuse of disks? |
| [search-results](reviews/search-results.md) | What did the searches for bugs find, and which leads remain? |
| [relaxed-checks](reviews/relaxed-checks.md) | Which checks were weakened, and why? |
| [unexplained-failures](reviews/unexplained-failures.md) | Which failures came only now and then? |
| [version-6-fleet](reviews/version-6-fleet.md) | What did the tests of read budgets, shared connections and the removal of old versions find? |
| [version-5-testers](reviews/version-5-testers.md) | What did the tests of version 5's fixes cover, and which leads remain? |
| [version-6-upload-tokens](reviews/version-6-upload-tokens.md) | Do upload tokens and the Go client's hedged writes lose an object or leave a duplicate? |
| [version-6-client](reviews/version-6-client.md) | Does the Go client keep the promises through outages, and do earlier programs outlast a cut? |
| [version-6-rollbacks](reviews/version-6-rollbacks.md) | Do the refusals after rollbacks, rebuilds and restores close their bugs, and block no ordinary operation? |
| [version-6-deletes](reviews/version-6-deletes.md) | What did the tests of the delete backlog and the history's archives cover? |
| [version-6-names](reviews/version-6-names.md) | Do leases, the bucket cache and the properties of S3 objects keep the promises? |
| [version-6-applications](reviews/version-6-applications.md) | Do the feeds, the erasure by name and a migration keep their promises? |
| [version-6-last-fixes](reviews/version-6-last-fixes.md) | Do takedowns hold under faults and an upgrade, and are the last fixes of version 6 right? |
| [version-6-flash](reviews/version-6-flash.md) | Do the flash cache, routing by ID and paced purges keep the promises under faults? |
| [version-6-write-replicas](reviews/version-6-write-replicas.md) | Does a lagging third replica lose a needle, or make `erased` or an audit wrong? |
| [version-6-registers](reviews/version-6-registers.md) | How many duplicates do upload tokens leave, and do batched registers and their compaction keep one object under faults? |
| [version-6-ranges](reviews/version-6-ranges.md) | Do table servers, moves and splits lose a name, a listing or a backup? |
| [version-6-range-recovery](reviews/version-6-range-recovery.md) | Do trimming, automatic splits and the recovery of ranges revive or lose a name? |
| [version-6-puts](reviews/version-6-puts.md) | Does a PUT in one round trip lose an object or a name, or give a wrong answer? |
| [version-6-lifecycle-and-balancers](reviews/version-6-lifecycle-and-balancers.md) | Do lifecycle rules delete only what they select, and do the TLS balancers and the move of a site hold? |
| [version-6-wide-stripes](reviews/version-6-wide-stripes.md) | Do wide stripes, seal requests and the relay's replica keep the promises under faults, and within a small node's memory? |
