# Bugs

Models found, fixed and checked all of these.

## Open

- [Through HAProxy or nginx, an upload fails if its client shuts down its sending side](bug-balancer-fails-half-closed-upload.md)
- [`erasure-status` ignores a removed disk that had returned after `confirm-destroyed`](bug-erased-despite-returned-disk.md)
- [A site that starts from old disks serves deleted objects until it reaches a witness of the delete](bug-isolated-rollback-serves-deleted.md)
- [An upload above 16 MiB needs the directories, even into an open volume](bug-large-upload-needs-directory.md)
- [A site with one usable machine keeps deleted bytes beyond `erase_deadline`](bug-single-machine-site-keeps-deleted.md)
- [A stopping gateway resets the connections in its accept queue, which fails uploads behind nginx](bug-stop-resets-accept-queue.md)
- [The bytes of a torn append are not erased, and `erasure-status` says `erased`](bug-torn-append-outlives-erasure.md)
- [A gateway of cluster version 1 answers 404 for the ID of an expiring object](bug-version-1-gateway-answers-404.md)
- [On a link of 10 Mbit/s, the congestion window overshoots, and a large upload can get 503](bug-window-exceeds-slow-link.md)

## Narrowed

- [`remove-node` gave up the only current write replica without `--force`, and the audit then passed](bug-audit-passes-after-given-up-replica.md)
- [The proxies reset a download that paused for six minutes near its end](bug-balancers-truncate-pause-near-end.md)
- [The audit passed although the last acknowledged needle of the only surviving write replica was corrupt](bug-corrupt-last-needle-raises-no-alarm.md)
- [An object stayed although nobody got its ID](bug-crash-before-201-keeps-object.md)
- [One damaged header could hide the intact needles of a file without a superblock](bug-damaged-header-decides-salt.md)
- [`erasure-status` said `erased` while a stopped gateway's duplicate of the object was live](bug-erased-despite-stopped-gateway.md)
- [A repeat that overlapped the first register layout left a duplicate](bug-first-layout-keeps-duplicate.md)
- [A delete under a site's time that was ahead made both sites rewrite its volume without end](bug-future-delete-repeats-rewrites.md)
- [HAProxy closed the connections of refused uploads without a response](bug-haproxy-drops-early-refusal.md)
- [The duplicate of a hedged upload stayed live if its gateway was lost right after the 201](bug-hedge-duplicate-outlives-delete.md)
- [For some seconds after an upgrade committed version 3, a new key worked in only one site](bug-key-unknown-in-other-site-after-commit.md)
- [A wrong clock of the directory's leader hid a hedged duplicate from `erasure-status`](bug-leader-clock-hides-duplicate.md)
- [At a `memory_limit` of 256 MiB, the least budgets added up to more than the limit](bug-least-budgets-exceed-memory.md)
- [A process whose VM was rolled back with its memory could seal a volume too short, or delete acknowledged objects](bug-memory-rollback-seals-short.md)
- [With one holder down, an overtaken repeat left a live duplicate](bug-overlapping-repeat-keeps-duplicate.md)
- [Overload can outlast its cause, and starved nodes raise a false "link is down"](bug-overload-outlasts-its-cause.md)
- [A rebuilt directory that heard first from an empty node declared the site's registers lost](bug-rebuild-takes-new-node-for-lost-site.md)
- [`recover --since` succeeded without the deletes that an older copy of a gateway's `data_dir` lacked](bug-recover-omits-rolled-back-log.md)
- [`recover --since` omitted the deletes through a site whose time was behind](bug-recover-omits-site-with-slow-clocks.md)
- [The refill of a restarted node ended without the only holder of a value](bug-refill-skips-last-holder.md)
- [A register was taken for unused after its holders had lost their logs](bug-registers-lost-with-their-holders.md)
- [A repeat of a failed keyed upload got 201 with an ID that had expired](bug-repeat-returns-expired-id.md)
- [`safe-to-restart` approved a node while another was in its graceful stop](bug-restart-check-ignores-stopping-node.md)
- [After a restore, `erasure-status` searches every volume for an object that is newer than the backup](bug-restore-erasure-searches-all-volumes.md)
- [A gateway that a restore did not read never returned its copy links, takedowns and deletes](bug-restore-skipped-gateway-loses-links.md)
- [A gateway that cannot accept connections as fast as they arrive refuses uploads later than 2 s after a cut](bug-saturated-gateway-refuses-late.md)
- [A site that restarts with slow clocks serves expired objects again](bug-slow-clocks-serve-expired.md)
- [Stuck members took a cursor beyond their failed command for a rollback](bug-stuck-majority-reports-rollback.md)
- [A live duplicate outlasted its object's delete](bug-tus-retry-leaves-live-duplicate.md)
- [A tus chunk that a fault leaves unrecorded stays until its upload's expiry](bug-tus-unrecorded-chunk-stays.md)
- [A step of the clocks erased unexpired objects, or gave 404 for them](bug-wrong-clocks-destroy-unexpired.md)

## Fixed

- [`accept-loss` during a site outage could give up an acknowledged object, which `list` and `export` then omitted](bug-accept-loss-omits-acknowledged.md)
- [`accept-loss` gave up needles of which a lagging member of the other site knew no shard](bug-accept-loss-trusts-lagging-member.md)
- [The collector took a manifest whose loss was accepted for absent, although the other site served it](bug-accepted-loss-collects-parts.md)
- [`add-disk` gave up an unmounted disk of the same node](bug-add-disk-abandons-unmounted-disk.md)
- [A short replica that returned through `add-disk` made the collector delete a live object's parts](bug-added-old-disk-collects-parts.md)
- [With an isolated node first in `--url`, `status` reported a total outage and admin commands failed](bug-admin-stops-at-isolated-node.md)
- [No alert fired for repaired corruption, or for unreadable volumes in a mass failure](bug-alerts-miss-their-condition.md)
- [`directory backup --from-disk` failed on a read-only mount](bug-backup-fails-on-read-only-disk.md)
- [A backup omitted the tombstones of volumes without a record](bug-backup-omits-tombstones.md)
- [After a backward step of the clocks, expired volumes stayed until the next sweep](bug-backward-step-postpones-expiry.md)
- [The balancers truncated paused downloads](bug-balancers-cut-paused-downloads.md)
- [The body of a batch delete or an admin request had only the headers' 10 s](bug-batch-body-has-header-timeout.md)
- [A batch delete with `"dry_run": true` deleted its objects](bug-batch-delete-ignores-fields.md)
- [A batch of deletes used up its attempts sooner than a single delete](bug-batch-delete-ignores-retry-after.md)
- [A blocked Raft loop blocked the other members' calls](bug-blocked-raft-loop-blocks-calls.md)
- [A busy period made a gateway with a wrong MTU ready for uploads again](bug-busy-period-ends-mtu-withdrawal.md)
- [Slow readers of ranges kept whole evicted clips in memory](bug-cached-range-retains-whole-clip.md)
- [The nginx cache answered `If-Unmodified-Since` with 412](bug-cdn-applies-date-precondition.md)
- [Behind the nginx balancer, the cache kept a response fresh beyond its object's expiry](bug-cdn-behind-nginx-extends-max-age.md)
- [The nginx cache served a private object without a signature](bug-cdn-caches-signed-url.md)
- [The nginx cache answered a strong read of a deleted object with 200](bug-cdn-caches-strong-reads.md)
- [The nginx cache answered a malformed purge with the status of success](bug-cdn-confirms-malformed-purge.md)
- [The nginx cache's own 412 and 416 were cacheable](bug-cdn-errors-are-cacheable.md)
- [The nginx cache kept an object fresh beyond its expiry](bug-cdn-extends-max-age.md)
- [A hit of the nginx cache answered two kinds of requests unlike a gateway](bug-cdn-hit-differs-from-gateway.md)
- [Through the cache, a cluster with `require_signed_urls` ignored ranges and conditions](bug-cdn-ignores-private-ranges.md)
- [In an expiring object's last second, the nginx cache ignored ranges and conditions](bug-cdn-ignores-range-in-last-second.md)
- [A slow fill put a deleted object back into the nginx cache for 24 hours](bug-cdn-late-fill-restores-deleted.md)
- [The nginx cache logged an error, with the ID and signature, for every read](bug-cdn-logs-error-for-every-read.md)
- [A purged object gave `ErrUnavailable` through the nginx cache](bug-cdn-purge-404-is-foreign.md)
- [On a full disk, a purge of the nginx cache failed, and could answer as if it had succeeded](bug-cdn-purge-fails-on-full-disk.md)
- [After a restart, the nginx cache served deleted and purged objects](bug-cdn-restart-serves-purged.md)
- [After a new `cdn-nginx.conf` was installed, the cache served objects that had been purged during a slow fill](bug-cdn-upgrade-forgets-purges.md)
- [409, 415, 422 and redirects were counted as 500](bug-client-errors-count-as-500.md)
- [The client took 2 s to fall back from IPv6 to IPv4](bug-client-loses-ipv4-fallback.md)
- [After an outage of both directories, a volume was rewritten for each delete](bug-clock-gap-repeats-rewrites.md)
- [With the other site dark, signed and expiring reads got 503 although the clocks were right](bug-clock-remedy-fails-during-cut.md)
- [A volume that closed while a relay opened its replica left that replica open for a minute](bug-close-during-open-keeps-replica.md)
- [A register's timeout counted as success](bug-concurrent-slot-takes-many.md)
- [Before cluster version 3 was committed, one lost log could free a contended key](bug-contended-register-stays-on-two-holders.md)
- [A site refused a small correction of its clocks, although the other site agreed with it](bug-corrected-clock-refused-despite-peer.md)
- [After NTP corrected one site's drift, its expiring objects got 503 for good](bug-corrected-drift-stays-unconfirmed.md)
- [One flipped bit in a follower's database made a store serve deleted objects](bug-corrupt-member-table-undoes-deletes.md)
- [A corrupt upload stayed, and ended the whole `put`, if the token could not delete](bug-corrupt-upload-needs-delete-scope.md)
- [A listing that was continued with `--cursor` evaluated an age in `--since` again, and omitted objects](bug-cursor-shifts-since.md)
- [A manifest that was cut behind a quote became unreadable](bug-cut-manifest-corrupts-next-row.md)
- [During a link cut, a slow `data_dir` kept downloads out of the spool](bug-cut-stops-download-spool.md)
- [A store acknowledged appends to a file that had been unlinked](bug-damaged-open-replica-takes-appends.md)
- [After a holder died during an upload, rewrites of that volume failed until the trash retention ended](bug-dead-holder-blocks-rewrites.md)
- [With the first name server silent, restarted processes never rejoined](bug-dead-name-server-blocks-dials.md)
- [A decode left out holders that were marked down but served](bug-decode-skips-returned-holders.md)
- [A burst of degraded reads was refused instead of queued](bug-degraded-burst-refused.md)
- [`delete ID.csv` deleted the object ID, and not the objects in that file](bug-delete-list-named-by-id.md)
- [One flipped bit in a delete log made a restore delete a live object](bug-delete-log-bit-flip-deletes-live-object.md)
- [`recover --since` exited with 0 without deletes that a gateway had acknowledged](bug-delete-log-loses-acknowledged.md)
- [`delete` silently skipped a row whose first cell was `#`](bug-delete-skips-hash-cell.md)
- [Other bytes of equal size and CRC32C got a key's deleted ID](bug-deleted-key-takes-equal-checksum.md)
- [Three reads of a deleted object made the Go client avoid a healthy site](bug-deleted-reads-mark-site-down.md)
- [A deleted log of registers counted as complete, so a rebuilt directory recorded no loss](bug-deleted-register-logs-count-as-complete.md)
- [A gateway's batch of deletes in over 16,384 volumes was refused whole](bug-deletes-exceed-volume-limit.md)
- [The gateway that acknowledged a delete served the object again after 80,000 further deletes](bug-deleting-gateway-forgets-delete.md)
- [`drain --wait` exited with 0 while a job built a shard on the drained disk](bug-drain-ignores-running-job.md)
- [A drain reported "holds no copies" for the only nodes with a volume's trash](bug-drain-leaves-imported-trash.md)
- [An election failed uploads through HAProxy](bug-election-fails-uploads-through-haproxy.md)
- [After an election, long-dead nodes counted as a mass failure, and repair stopped](bug-election-pauses-repair.md)
- [An election reset the age behind `HaystorePartCollectionBlocked`](bug-election-resets-blocked-collection.md)
- [A member without state left restarted gateways of the other site without peers](bug-empty-member-gives-no-peers.md)
- [In a large site, a node's transfer of registers could outlast the next epoch](bug-epoch-rehashes-all-registers.md)
- [After a directory rollback, `erasure-status` ignored the disk of a removed node](bug-erased-after-rollback-and-removal.md)
- [`erasure-status` missed duplicates and parts that their stores did not know as deleted](bug-erased-before-stores-know-duplicate.md)
- [`erasure-status` ignored removed disks, and nodes that had been down since a rebuild](bug-erased-despite-absent-node.md)
- [`erasure-status` said `erased` while a removed disk had an expired copy](bug-erased-despite-expired-original.md)
- [After a rollback, the directory named no obstacle to `erased` although a missing disk had a shard](bug-erased-despite-missing-disk.md)
- [`erasure-status` said `erased` while the partial file of a job had the bytes](bug-erased-despite-partial-file.md)
- [`erasure-status` said `erased` for a recovered object while its original was on disk](bug-erased-despite-recovered-original.md)
- [`erasure-status` of a recovered object omitted a later duplicate of its original](bug-erased-despite-repeat-after-recover.md)
- [`erasure-status` said `erased` while another tus upload to the same signed path had the bytes](bug-erased-despite-restarted-tus-upload.md)
- [`erasure-status` said `erased` while the chunks of a resumable upload, or the duplicate of a repeated one, were on disk](bug-erased-despite-tus-chunks.md)
- [`erasure-status` and `list` ignored a volume that the directory could not adopt](bug-erased-despite-unadoptable-volume.md)
- [After a directory's rollback, the proof for a duplicate's delete could miss a repeat](bug-erased-epoch-hides-repeat.md)
- [Errors of the operator endpoints lacked the documented format](bug-error-format-outside-gateway.md)
- [An append that outlasted its volume's expiry was repeated eight times, and got 503](bug-expired-append-is-repeated.md)
- [An expired HTTPS certificate replaced a valid one](bug-expired-https-certificate-installed.md)
- [Expired keys pushed a live signed path out of a table](bug-expired-keys-evict-signed-path.md)
- [`erasure-status` and `recover` called an expired object `live`](bug-expired-object-reported-live.md)
- [`admin export` continued the checkpoint of another cluster, and omitted objects](bug-export-resumes-foreign-checkpoint.md)
- [`admin export` failed with `admin_listen`](bug-export-with-admin-listen.md)
- [A target could commit its shard after the job had failed](bug-failed-job-commits-its-shard.md)
- [An upload got its 503 late while every new volume failed](bug-failing-volumes-prolong-upload.md)
- [After a forward step of the clocks, deleted bytes stayed until the next sweep](bug-forward-step-postpones-erasure.md)
- [With full register tables, one transient 503 made a `Put` fail for good](bug-full-key-table-fails-put-after-cut.md)
- [With five open volumes on one store, its pause failed uploads](bug-full-pool-waits-for-paused-store.md)
- [A full site did not compact a volume that was on flash or due for conversion](bug-full-site-keeps-deleted-on-flash.md)
- [`get` wrote 3 of 12 listed objects, and reported success](bug-get-drops-listed-objects.md)
- [`get ID -d . --overwrite` refused to replace a damaged download](bug-get-refuses-damaged-download.md)
- [`get -o /dev/stdout >> FILE` destroyed the earlier content of FILE](bug-get-replaces-redirected-output.md)
- [The collector's wait for a replaced disk kept abandoned parts beyond `erase_deadline`](bug-given-up-disk-delays-erasure.md)
- [Pipelining or half-closed clients made an idle gateway refuse other reads](bug-half-closed-clients-block-reads.md)
- [HAProxy ended a large upload on a slow link](bug-haproxy-aborts-backpressured-upload.md)
- [HAProxy ended uploads that a stopping gateway would have finished](bug-haproxy-cuts-uploads-at-orderly-stop.md)
- [An upload through HAProxy outlasted its dark gateway by more than 10 s](bug-haproxy-dark-upload-ends-late.md)
- [Behind HAProxy, an object stayed although its client had disconnected before the 201](bug-haproxy-disconnect-keeps-object.md)
- [HAProxy did not start while one site's names did not resolve](bug-haproxy-needs-all-names.md)
- [The Python example gave up when HAProxy refused a large upload](bug-haproxy-resets-refused-large-upload.md)
- [`HEAD` answered 200 for an object that every replica had lost](bug-head-of-lost-object.md)
- [With a wrong path in its URL, the Go client reported live objects as deleted](bug-head-takes-unknown-path-for-deleted.md)
- [After a cut, a site with slow clocks acknowledged objects that had already expired](bug-healed-link-accepts-wrong-expiry.md)
- [One paused store took a gateway beyond its memory limit](bug-hedged-clips-exceed-memory.md)
- [With few attempts, a deleted object gave `ErrUnavailable`](bug-hints-hide-not-found.md)
- [Paused HTTPS downloads kept all clip read memory](bug-https-paused-downloads-hold-memory.md)
- [One hung read blocked every later scrub of its node](bug-hung-disk-blocks-later-scrubs.md)
- [One hung disk held its node's append memory for ever](bug-hung-disk-holds-append-memory.md)
- [A hung disk made other nodes' reads of its store's healthy disks fail](bug-hung-disk-holds-reply-memory.md)
- [A hung disk raised no alert](bug-hung-disk-raises-no-alert.md)
- [Hung handlers had no bound across connections](bug-hung-handlers-pile-up.md)
- [A hung secret file kept removed tokens valid](bug-hung-secret-blocks-revocation.md)
- [A hung `data_dir` hung uploads and clip reads while the gateway reported ready](bug-hung-spool-blocks-gateway.md)
- [A hung `url_secret_file` that all gateways shared stopped all writes through HAProxy](bug-hung-url-secret-stops-all-writes.md)
- [Idle clients could take all descriptors, and so keep a removed token valid](bug-idle-clients-block-revocation.md)
- [At `max_connections`, health checks and new requests got no answer](bug-idle-connections-block-health-checks.md)
- [An interrupted `put` recorded no upload whose reply was lost](bug-interrupted-put-loses-late-reply.md)
- [An interrupted `put` recorded no upload whose reply took over 15 s](bug-interrupted-put-omits-slow-upload.md)
- [A node that loses the other nodes of a small site failed the other site's first uploads](bug-isolated-relay-fails-large-upload.md)
- [A gateway kept two relays that reached no other store of their site](bug-isolated-relays-are-kept.md)
- [A rolled-back or replaced site behind a cut link answered 404 for IDs whose key it lacked](bug-isolated-rollback-answers-404.md)
- [Jobs dropped trash whose holders were silent, and the removal then erased it](bug-job-drops-trash-after-pause.md)
- [A disk that failed the writes of every job blocked the erasure of its volumes](bug-job-write-errors-ignored.md)
- [One key got two IDs after a crash, in the other site, or without a quorum](bug-key-forgotten-after-power-loss.md)
- [A repeated key returned the ID of a deleted duplicate](bug-key-returns-deleted-duplicate.md)
- [A repeated `put` with a key deleted the first run's object](bug-keyed-repeat-deletes-object.md)
- [Keyed uploads filled the register tables, and stopped tus uploads and signed paths](bug-keys-block-tus-and-signed.md)
- [The runbook for erasing an account did not finish for an object above 16 MiB](bug-large-object-erasure-names-no-volume.md)
- [Parts that moved from flash to hard disks during their upload counted as lost](bug-large-upload-fails-after-demotion.md)
- [Parts that moved into a stripe during their upload counted as lost](bug-large-upload-fails-after-striping.md)
- [A volume that expired during a directory's rebuild or rollback stayed on that site's disks](bug-late-record-keeps-expired-volume.md)
- [A leader whose clock was ahead ended reservations early](bug-leader-clock-ends-reservation.md)
- [A partial partition of a leader stopped deletes and new volumes in both sites](bug-leaders-cannot-reach-each-other.md)
- [Leases expired in the surviving site although its directory was back](bug-lease-waits-for-dark-site.md)
- [A link that carried no object counted as up](bug-link-mtu-hangs-uploads.md)
- [A link outage of over a minute sealed the open volumes](bug-link-outage-seals-volumes.md)
- [`admin list` failed for a whole site outage if the dark site had just allocated a volume](bug-list-fails-during-site-outage.md)
- [A node whose clock was behind listed expired objects](bug-list-has-expired-objects.md)
- [After a restore with skipped stores, `list` and `export` omitted objects and succeeded](bug-list-omits-skipped-stores.md)
- [`admin list` took an old replica's end for the volume's, and omitted objects with exit code 0](bug-list-trusts-short-replica.md)
- [A gateway that the directory could not call failed every upload, and reported ready](bug-live-writer-counts-as-gone.md)
- [A starting gateway answered 404 for live tus uploads](bug-loading-gateway-denies-uploads.md)
- [A losing proposal deleted an object whose ID a repeat had returned](bug-losing-proposal-deletes-acknowledged.md)
- [A volume that its writer never learned of blocked the search for that writer's abandoned parts](bug-lost-allocation-blocks-collector.md)
- [A low `max_iops` made jobs time out on a disk that served reads](bug-low-max-iops-fails-jobs.md)
- [`put --manifest` and the S3 import kept objects of another type or expiry](bug-manifest-ignores-ttl-and-type.md)
- [Requests without a token took a node to 2.5 times its memory limit](bug-many-query-arguments-exceed-memory.md)
- [A burst of uploads with more than 32 expiry times got 503](bug-many-ttls-fail-uploads.md)
- [More than eight overlaps in a tus upload kept its erasure `pending` for 13 days](bug-many-tus-overlaps-delay-erasure.md)
- [After a slow read, `max-age` reached beyond a signed URL's expiry](bug-max-age-stale-after-wait.md)
- [A bad sector gave `ENODATA`, which did not count as damage](bug-medium-error-never-repaired.md)
- [A member whose table writes failed used a core and ignored SIGTERM](bug-member-spins-on-write-error.md)
- [A min_hedge_delay above 50 ms had no effect on reads](bug-min-hedge-delay-is-capped.md)
- [After a restore, no command gave up an unread gateway whose disks had moved to another node](bug-moved-disk-keeps-gateway-unreplayed.md)
- [A new cluster took running nodes for restarted, and so kept duplicates](bug-new-cluster-keeps-duplicate.md)
- [A node that restarted during an election could skip its refill](bug-new-leader-skips-refill.md)
- [Through nginx, a delete waited 30 s for each paused gateway](bug-nginx-delete-waits-90-seconds.md)
- [nginx ran out of ports at about 470 requests a second for each gateway](bug-nginx-exhausts-ports.md)
- [Through nginx, an HTTP/1.0 upload without `Content-Length` got 201 for an empty object](bug-nginx-http10-upload-stores-empty.md)
- [Through nginx, a slow read waited 30 s for the other site, which was dark](bug-nginx-read-waits-for-dark-site.md)
- [nginx signed no URL while its nearest site was dark](bug-nginx-signing-needs-nearest-site.md)
- [The balancers could not repeat a signing request with a body in the other site](bug-nginx-signing-with-body-hangs.md)
- [The collector trusted a provisional length, and deleted the parts of a manifest that a disk brought back later](bug-old-disks-collect-live-parts.md)
- [After a restore, the commands asked to start a skipped gateway that was running an earlier build of version 3](bug-old-gateway-never-reports-replay.md)
- [One node with an old `data_dir` made registers look unused](bug-one-old-disk-forgets-registers.md)
- [With little read memory, one paused download made reads of large clips fail](bug-one-paused-player-blocks-clips.md)
- [One spool write of over 10 s reset every download in the spool](bug-one-slow-write-resets-spooled-downloads.md)
- [A seal during a site outage could raise an alarm that nothing cleared](bug-outage-seal-keeps-unacknowledged-tail.md)
- [A layout that reached only some nodes blocked registers during a directory outage](bug-partial-layout-blocks-registers.md)
- [A download that paused for eight minutes near its end was truncated](bug-pause-near-end-truncates-download.md)
- [A paused gateway refused expiring objects until the link returned](bug-paused-gateway-keeps-stale-time.md)
- [One paused store filled a relay and stalled every clip behind it](bug-paused-store-holds-relay-memory.md)
- [A takedown exited with 0 while one site still served the object](bug-pending-takedown-exits-zero.md)
- [Two pipelined requests without a token crashed a node](bug-pipelined-304-crashes-node.md)
- [Polling clients blocked the health checks on an operator listener](bug-polling-clients-block-operator-listener.md)
- [A backup whose time was over an hour ahead made the restore skip logged deletes](bug-postdated-backup-skips-logged-deletes.md)
- [One paused store failed hundreds of uploads while another node was on probation](bug-probation-defeats-hedging.md)
- [A large `put` failed if the link between the sites was slow](bug-put-fails-on-slow-link.md)
- [`Put` outlasted its context while its body was stalled](bug-put-ignores-context.md)
- [Ctrl-C on a pipeline made `put -` store the truncated input with exit code 0](bug-put-interrupt-stores-prefix.md)
- [Repeating a failed `Put` of a file stored an empty object](bug-put-retry-stores-empty-object.md)
- [`put` printed an ID that had changed in transit](bug-put-returns-corrupt-id.md)
- [`put --manifest` skipped files whose objects had just been deleted](bug-put-skips-deleted-objects.md)
- [`put` with default options failed on a slow uplink](bug-put-slow-uplink.md)
- [`put` stored a mixture of two versions of a file](bug-put-stores-mixed-file.md)
- [`haystore put` ended when a connection to a gateway broke](bug-put-takes-socket-epipe-for-interrupt.md)
- [`safe-to-restart` ignored the directory members of a rack and of reserved nodes](bug-rack-check-ignores-members.md)
- [A drain that left two nodes released a majority of some registers' holders](bug-rack-drain-loses-registers.md)
- [Approved restarts and a rebuild left registers without a quorum](bug-rack-restart-loses-register-quorum.md)
- [The error of a failed download of the Go client could wrap `io.EOF`](bug-reader-failure-wraps-eof.md)
- [The Go client spent all attempts of a read in a dark site](bug-reads-go-to-dark-site.md)
- [A directory that was rebuilt during an upgrade committed the new version before its nodes had registered](bug-rebuild-commits-version-early.md)
- [A rebuilt directory replaced the gateways' routes by empty ones](bug-rebuild-empties-routes.md)
- [A rebuilt directory erased its site's trash in volumes that the other site had emptied](bug-rebuild-erases-own-trash.md)
- [A rebuild or restore gave every delete a new date](bug-rebuild-restarts-erase-deadline.md)
- [Stores did not report their tombstones to a rebuilt directory if they had leased from the other site meanwhile](bug-rebuild-undoes-takedown.md)
- [After a restore, `recover --since` stored an object again that its user had deleted long before that time](bug-recover-after-restore-revives-earlier-delete.md)
- [`recover --before --deleted-by` stored an object again that another token had deleted after the time range](bug-recover-before-hides-other-token.md)
- [`recover` failed for trash whose data fragment was unavailable in each site](bug-recover-does-not-decode.md)
- [`directory recover` gave no leader while a stuck survivor ran](bug-recover-names-stuck-survivor.md)
- [After a directory rebuild, `recover --since` succeeded without the log of a gateway that was down](bug-recover-omits-gateway-after-rebuild.md)
- [A gateway's wrong clock hid its deletes from `recover --since`](bug-recover-omits-gateway-with-wrong-clock.md)
- [`recover --since` succeeded without the deletes of a gateway whose `data_dir` was replaced](bug-recover-omits-replaced-data-dir.md)
- [`confirm-destroyed` of a gateway without a store also covered each later gateway of that name](bug-recover-omits-reused-gateway-name.md)
- [A `recover` in progress issued a new ID after the object's takedown had succeeded](bug-recover-outlasts-takedown.md)
- [`recover --since` stored an object again that its user had deleted before that time](bug-recover-restores-earlier-delete.md)
- [`recover` stored an object twice after a lost response, and printed one ID](bug-recover-retry-leaves-duplicate.md)
- [Under cluster version 2, `recover --since` stored objects again that users had deleted long before](bug-recover-revives-earlier-delete-under-version-2.md)
- [`recover` said that the bytes were erased while their holders were starting, or a disk was missing](bug-recover-says-erased-during-mount.md)
- [`recover --deleted-by` skipped objects whose delete the same token repeated meanwhile](bug-recover-skips-concurrent-repeat.md)
- [A recovered object was reported as erased while an unrecorded tus chunk had its bytes](bug-recovered-object-ignores-unknown-chunk.md)
- [A node of the previous release voted on registers after version 3 was committed](bug-refused-old-node-votes.md)
- [Orderly restarts and full tables forgot live registers](bug-register-log-drops-live-state.md)
- [After a rollback of the whole cluster a volume ID was issued twice, and old tombstones deleted new objects](bug-reissued-volume-inherits-tombstones.md)
- [A relay that answered pings but received no data kept its uploads](bug-relay-mtu-stalls-uploads.md)
- [A restarted gateway could not read from the other site without that site's directory](bug-remote-read-needs-remote-directory.md)
- [Reads from the other site went to nodes without a gateway, and failed](bug-remote-read-picks-store-only-peers.md)
- [Reads from the other site kept two peers that answered with errors](bug-remote-reads-keep-failing-peers.md)
- [Reads from the other site failed for seconds while two of its nodes were unreachable](bug-remote-reads-wait-for-silent-peers.md)
- [`compact --wait` failed if `removal_delay` exceeded 30 s](bug-removal-delay-fails-compaction.md)
- [`remove-member` ended the quorum beside two stuck members](bug-remove-member-counts-stuck-members.md)
- [A dead disk from `add-disk` raised an alarm that no command cleared](bug-removed-added-disk-stays.md)
- [A removed gateway acknowledged deletes, which `recover --since` omitted](bug-removed-gateway-acknowledges-deletes.md)
- [Reservations during a drain covered both replicas of a volume](bug-reservation-ignores-running-job.md)
- [`safe-to-restart` and `drain` approved steps that ended the quorum, the reads or the uploads](bug-restart-check-counts-dead-member.md)
- [`safe-to-restart` counted a holder of registers that had just stopped](bug-restart-check-counts-stopped-holder.md)
- [A restart hid an old register log from the leader that could refute it](bug-restart-hides-old-register-log.md)
- [The restart of any node kept the unsettled duplicates of its whole site](bug-restart-keeps-duplicates-of-site.md)
- [`admin restart` outlasted `--timeout` if a child of its program hung](bug-restart-timeout-ignored.md)
- [A restarted gateway signed and verified URLs by its own wrong clock](bug-restarted-gateway-trusts-its-clock.md)
- [Erasure stayed late for good if the directory members restarted more often than every 72 hours](bug-restarts-prolong-clock-gap.md)
- [After both new directories had started too early, every restore failed](bug-restore-cannot-be-repeated.md)
- [After a restore, the collector missed a manifest in a volume of a writer that it had not listed](bug-restore-collects-live-parts.md)
- [After a restore, `erasure-status` said `erased` while the parts of the object were on disk](bug-restore-erasure-ignores-parts.md)
- [A restore failed without a remedy if a gateway had been disabled since the backup](bug-restore-fails-beside-disabled-gateway.md)
- [A restore lost the tombstones of an emptied volume in which an object had been taken down](bug-restore-forgets-emptied-takedown.md)
- [A restore lost the deletes of a volume after 1,024 later volumes of its disks had been emptied](bug-restore-forgets-old-emptied-volumes.md)
- [After a restore, `erasure-status` ignored a removed disk that was newer than the backup](bug-restore-forgets-removed-disk.md)
- [A restore did not tell its operator that a gateway's delete log was incomplete](bug-restore-hides-incomplete-delete-log.md)
- [A restore did not report a delete log that was rolled back, or a corrupt line in that of a skipped gateway](bug-restore-hides-rolled-back-delete-log.md)
- [After a restore, `erasure-status` said `erased` despite a copy, and `recover` published content that was taken down](bug-restore-loses-copy-links.md)
- [A restore kept a takedown but not its mark on the original, so `recover` published the content](bug-restore-loses-takedown-of-original.md)
- [A restore undid the deletes of a gateway that had no store and was not in the backup](bug-restore-omits-diskless-gateway.md)
- [The volumes of stores that registered only after a restore stayed unknown](bug-restore-omits-late-stores.md)
- [After a restore, `admin recover` published an object that had been taken down while its holders were down](bug-restore-permits-recovery-of-takedown.md)
- [A skipped gateway that returned disabled counted as having replayed its logs](bug-restore-settles-disabled-gateway.md)
- [The collector deleted the parts of an object whose manifest was on stores that a restore had skipped](bug-restore-skip-collects-live-parts.md)
- [A dead store that a restore had skipped could not be removed, and the audit waited for it without end](bug-restore-skipped-store-blocks-audit.md)
- [A restore undid the acknowledged deletes that no store had saved](bug-restore-undoes-last-delete.md)
- [`put --resumable` was not repeatable with a key or an upload URL](bug-resumable-ignores-key.md)
- [SIGTERM made `put --resumable` delete a complete upload](bug-resumable-interrupt-deletes-upload.md)
- [The checkpoints of a removed gateway failed `recover --since` once a new node took its name](bug-reused-name-fails-recover.md)
- [A rolled-back site served a deleted object while the other site answered but had no leader](bug-rollback-before-mark-serves-deleted.md)
- [After a rolled-back upgrade, the next upgrade delayed erasure for 72 hours](bug-rollback-leaves-stale-elapsed-time.md)
- [After a rolling restart of its members, a site accepted a step of the clocks](bug-rolling-restart-accepts-clock-step.md)
- [A corrupt manifest blocked the search for abandoned parts until the next scrub](bug-rotten-manifest-blocks-collector.md)
- [The S3 export copied nothing from a private cluster](bug-s3-export-sends-no-token.md)
- [The S3 import omitted valid keys](bug-s3-import-drops-valid-keys.md)
- [The S3 import guessed a type when a `HEAD` failed](bug-s3-import-guesses-type.md)
- [The S3 import confused the keys of different prefixes](bug-s3-import-mixes-prefixes.md)
- [The S3 import exited with 0 and omitted a whole prefix if a key had the prefix's name](bug-s3-import-takes-prefix-for-file.md)
- [Registers expired early after a rollback to the previous release, and late after the next upgrade](bug-second-rollback-forgets-registers.md)
- [The cleanup of crashed uploads deleted acknowledged objects](bug-settler-deletes-acknowledged-after-site-loss.md)
- [A signed path took a second object after its first was deleted](bug-signed-path-reused-after-delete.md)
- [Adding or replacing nodes forgot registers](bug-signed-path-reused-after-nodes-join.md)
- [A repeat by tus to a used signed path got 409 instead of the first ID](bug-signed-path-tus-repeat.md)
- [A read URL that was signed for ten years was served](bug-signed-read-url-lifetime.md)
- [With a wrong MTU within its site, a gateway failed every upload and stayed ready](bug-site-mtu-gateway-stays-ready.md)
- [A site that returned from before the upgrade gave keys and signed paths a second object](bug-site-rollback-to-version-2-forgets-registers.md)
- [Volumes that a restore or a rollback of both sites had lost stayed unknown for good](bug-skip-store-skips-both-sites.md)
- [A restore ignored the delete logs of some running gateways, and deleted objects returned](bug-skipped-disk-skips-delete-log.md)
- [A skipped gateway blocked `recover` and `takedown` of objects uploaded after the restore](bug-skipped-gateway-blocks-newer-objects.md)
- [The audit and `remove-node` took a store that a restore had skipped for empty](bug-skipped-store-passes-guards.md)
- [After a restore with skipped stores, every gateway of a nearly empty cluster withdrew](bug-skipped-stores-withdraw-all-gateways.md)
- [After congestion, complete uploads waited for unrelated slow clients](bug-slow-clients-hang-tus.md)
- [One replaced node and one slow node freed a used signed path](bug-slow-holder-frees-signed-path.md)
- [A round trip of 550 ms failed half of the signed paths](bug-slow-link-refuses-signed-paths.md)
- [A slow upload outlived the register of its used signed path](bug-slow-post-outlives-slot.md)
- [A partition among one site's nodes stopped the uploads of the other site's gateways](bug-split-site-hangs-uploads.md)
- [The spool took 96% of the free space in place of half](bug-spool-fills-data-dir.md)
- [A stale location's `Retry-After` failed reads](bug-stale-location-retry-after.md)
- [A stale member of the other site confirmed a rolled-back directory although a current member ran too](bug-stale-member-verifies-rollback.md)
- [After the loss of two holders, a tus upload returned to the third one's earlier state](bug-stale-tus-state-after-loss.md)
- [A gateway that had just started refused signed uploads and those with a `ttl`](bug-starting-gateway-refuses-signed-uploads.md)
- [A gateway that had just started answered tus with `clock_unconfirmed`](bug-starting-gateway-refuses-tus.md)
- [`status` said that five members answer while three had frozen disks](bug-status-counts-frozen-members.md)
- [`status` said `limited` while every upload failed](bug-status-limited-while-all-uploads-fail.md)
- [`status` reported no problem while all gateways of one site refused uploads](bug-status-misses-refusing-site.md)
- [`status` did not show a node whose `data_dir` hung](bug-status-omits-failing-data-dir.md)
- [`status` did not warn of a directory member's expiring certificate](bug-status-omits-member-certificates.md)
- [`status` said `safe` while stores that a restore had skipped held the only copies of an object](bug-status-safe-despite-skipped-stores.md)
- [With a site's nodes cut from their directory, `status` said `refused` and `unreadable` while requests succeeded](bug-status-takes-cut-nodes-for-dead.md)
- [Ten lines of the status and its page were untrue or unreadable](bug-status-untrue-lines.md)
- [One store's restart failed an upload above 16 MiB after its whole body](bug-store-loss-fails-large-upload.md)
- [Plain clip reads took a store to over three times its memory limit](bug-store-replies-exceed-memory.md)
- [Three stuck members granted no lease while two healthy ones ran](bug-stuck-majority-grants-no-lease.md)
- [The admin API called a live `ID.jpg` never issued](bug-takedown-api-rejects-extension.md)
- [`takedown`, `erasure-status` and `recover` stopped at a node without a gateway](bug-takedown-stops-at-store-node.md)
- [A TLS handshake that timed out with unread input used a core until the process ended](bug-tls-handshake-busy-loop.md)
- [A token stayed valid after a directory replaced its file](bug-token-file-becomes-directory.md)
- [A valid token got 401 while the node's token file gave I/O errors](bug-token-io-error-answers-401.md)
- [Transferred keys left no room for signed paths and tus uploads](bug-transferred-keys-exclude-signed-and-tus.md)
- [A surplus shard that was kept for its trash kept older deleted bytes beyond `erase_deadline`](bug-trash-keeps-older-deleted-bytes.md)
- [Each retry of a long last `PATCH` started another copy, and the client never got the ID](bug-tus-completion-retry-storm.md)
- [tus completions held read memory while they waited for a slow link](bug-tus-completion-starves-reads.md)
- [A tus client's parallel uploads became permanent objects](bug-tus-concatenation-leaves-objects.md)
- [A tus request got `100 Continue` before a refusal that needed no body](bug-tus-continue-before-refusal.md)
- [A crash undid a tus upload's completion](bug-tus-crash-leaves-dead-upload.md)
- [Bytes that differed from their digest were acknowledged](bug-tus-crc32c-digest-ignored.md)
- [A tus creation with an empty chunked body got 400](bug-tus-creation-refuses-empty-chunked.md)
- [A tus request was refused later than 2 s after a link cut](bug-tus-cut-refused-late.md)
- [A tus upload could not be terminated after its last `PATCH` had failed](bug-tus-failed-completion-blocks-termination.md)
- [With the manual's options, tus-js-client dropped its upload after one 503](bug-tus-js-restarts-after-503.md)
- [Metadata that was not UTF-8 made a tus upload answer 503 for good](bug-tus-non-utf8-metadata.md)
- [Overlapping tus requests left live chunks, also beyond `max_size`](bug-tus-overlap-leaks-chunk.md)
- [A `PATCH` that stalled before its first byte got 408, after which tus clients give up](bug-tus-stall-before-body-408.md)
- [A repeated tus termination left the chunks live](bug-tus-termination-leaks-chunks.md)
- [A gateway with a wrong clock failed every signed read, and stayed ready](bug-unconfirmed-gateway-stays-ready.md)
- [During a site outage, one mistyped ID made a takedown remove nothing](bug-unknown-id-blocks-takedown.md)
- [During a cut, reads of IDs with an unknown key kept other reads out of a busy gateway](bug-unknown-key-reads-hold-cpu-limiter.md)
- [One store that the link did not reach failed the other site's uploads above 16 MiB](bug-unreachable-store-fails-large-uploads.md)
- [An idle leader that could not read its tables kept leading](bug-unreadable-leader-keeps-leading.md)
- [A directory rebuild under cluster version 2 counted as the loss of the site's registers](bug-upgrade-after-rebuild-declares-registers-lost.md)
- [Under cluster version 2, a whole rack was approved for a restart](bug-upgrade-by-rack-fails-requests.md)
- [An upload got 201 after its object had expired](bug-upload-outlasts-ttl.md)
- [A site stayed ready for uploads while all nodes of the other had lost each other](bug-upload-readiness-ignores-isolated-site.md)
- [`/readyz/uploads` stayed 200 while the other site could not place a volume](bug-upload-readiness-ignores-other-site.md)
- [A gateway that reached no store of its site stayed ready for uploads](bug-upload-readiness-ignores-own-site.md)
- [An upload that could get no volume waited without a limit](bug-upload-waits-forever-for-volume.md)
- [An upload waited for minutes on a lost connection](bug-upload-waits-on-dead-connection.md)
- [An HTTP/1.0 upload without `Content-Length` got 201 for an empty object](bug-upload-without-length-stores-nothing.md)
- [`haystore verify` passed a tombstone file with a flipped bit in a frame's length](bug-verify-misses-tombstone-damage.md)
- [A restore from a backup older than the upgrade forgot its skipped stores](bug-version-2-backup-forgets-skipped-stores.md)
- [Register logs from before the upgrade counted as complete, so a rebuilt directory recorded no loss](bug-version-2-copy-counts-as-complete.md)
- [Under cluster version 2, `safe-to-restart` approved a node beside a dead holder of its registers](bug-version-2-restart-ignores-dead-holder.md)
- [Under version 2, a gateway that started during a cut held tus requests for 10 s](bug-version-2-tus-stalls-during-cut.md)
- [A gateway with a wrong clock accepted expired URLs and refused valid ones for good](bug-wrong-clock-accepts-expired-urls.md)
- [At a gateway with a wrong clock, each concurrent repeat left a live duplicate](bug-wrong-clock-keeps-duplicates.md)
- [One gateway's wrong clock let a key store its deleted object again](bug-wrong-clock-revives-deleted-key.md)
- [One node whose clock was ahead omitted unexpired objects from `admin list` and `admin export`](bug-wrong-clock-shortens-export.md)
- [Wrong clocks erased trash within its retention](bug-wrong-clocks-end-trash.md)
