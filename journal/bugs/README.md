# Bugs

Models found, fixed and checked all of these.

## Open

- [Disks that return after an unnoticed loss revive a name that was deleted since](names/returning-disks-revive-trimmed-name.md)
- [A duplicate outlives its winner's delete after a rollback or rebuild of one directory](uploads/rollback-keeps-duplicate.md)
- [The chunks of a tus upload stay if it completes as the link fails, and its site is then lost](uploads/cut-completion-keeps-tus-chunks.md)
- [An access key confirms a guess of its token](access/access-key-reveals-hash-prefix.md)
- [One restart beside a dead holder refuses unknown idempotency keys for 75 minutes](uploads/restart-beside-dead-holder-refuses-keys.md)
- [An upload above 16 MiB needs the directories, even into an open volume](directory/large-upload-needs-directory.md)
- [After the loss of two racks, the repair of wide stripes can fill a site and stop uploads](directory/wide-repairs-fill-the-site.md)
- [A stripe that stays after `accept-loss` keeps deleted bytes](deletes/kept-stripe-holds-deleted-bytes.md)
- [A directory that is lost in a new cluster's first second declares the site's registers lost](directory/rebuild-before-first-layout-refuses-keys.md)
- [Beyond its retry budget, nginx leaves a dark site after 0.8 to 0.9 s instead of 0.5 s](balancers/nginx-leaves-dark-site-late.md)

## Closed with the support of older builds

- [The Go client of cluster version 3 stores eight objects for one failed upload with a tenant's key](clients/old-client-repeats-tenant-upload.md)
- [A rollback to before the other site's rebuild under cluster version 4 stops S3](names/rollback-across-version-4-rebuild-stops-names.md)

## Narrowed

- [Without a spool, unread S3 listings block other tenants' listings](gateway/s3-unread-listings-without-spool.md)
- [Names revert without an error after a rollback of both sites](names/unseen-name-writes-revert.md)
- [A signed path or key takes a second object after holders return with old logs](access/two-old-register-logs-reuse-path.md)
- [The balancers' retry budget misses images that wait for a gateway's CPU or memory](balancers/balancer-retry-budget-misses-images.md)
- [Deleted bytes outlast `erase_deadline` in a stripe with fewer than four reachable fragments](deletes/degraded-stripe-outlasts-deadline.md)
- [`erased` ignored the first attempt of an upload whose gateway crashed before cluster version 4](deletes/erased-despite-crash-before-upgrade.md)
- [Two rolled-back directories vouched for each other, and a deleted object was served](directory/both-rollbacks-serve-deleted.md)
- [A node that had long been cut off vouched for an isolated site on old disks](directory/old-witness-vouches-for-rollback.md)
- [The download of an unreadable object of 6 to 16 MiB can be reset instead of refused](gateway/download-breaks-off-from-6-mib.md)
- [A gateway that resumes from a snapshot of its memory can delete acknowledged objects](gateway/resumed-gateway-deletes-acknowledged.md)
- [An S3 read can return an older value than an earlier read](names/s3-read-misses-earlier-read.md)
- [An S3 object that was stored but not bound stayed for ever, and used up the quota](names/unbound-s3-object-outlives-delete.md)
- [Each site can be substituted from the other during a cut](operations/each-site-substitutes-the-other.md)
- [Live objects answered 404 after both directories had lost their key](restore/bootstrap-denies-ids-of-stopped-holders.md)
- [A substitution leaves live duplicates of deleted objects](uploads/substitution-keeps-duplicate.md)
- [The object of an upload that got 409 or 422 stays live](uploads/refused-upload-keeps-object.md)
- [A site with one usable machine kept deleted bytes beyond `erase_deadline`](gateway/single-machine-site-keeps-deleted.md)
- [The proxies reset a download that paused for six minutes near its end](balancers/balancers-truncate-pause-near-end.md)
- [The audit passed although the last acknowledged needle of the only surviving write replica was corrupt](store/corrupt-last-needle-raises-no-alarm.md)
- [HAProxy closed the connections of refused uploads without a response](balancers/haproxy-drops-early-refusal.md)
- [Through HAProxy or nginx, an upload fails if its client shuts down its sending side](balancers/balancer-fails-half-closed-upload.md)
- [A rebuilt directory that heard first from an empty node declared the site's registers lost](directory/rebuild-takes-new-node-for-lost-site.md)
- [A gateway that cannot accept connections as fast as they arrive refuses uploads later than 2 s after a cut](gateway/saturated-gateway-refuses-late.md)

## Only in unsupported configurations

- [A gateway of cluster version 1 answers 404 for the ID of an expiring object](upgrades/version-1-gateway-answers-404.md)
- [A repeat that overlapped the first register layout left a duplicate](uploads/first-layout-keeps-duplicate.md)
- [For some seconds after an upgrade committed version 3, a new key worked in only one site](uploads/key-unknown-in-other-site-after-commit.md)
- [`safe-to-restart` approved a node while another was in its graceful stop](operations/restart-check-ignores-stopping-node.md)

## Not a bug

- [A directory member's heap grew over 95 minutes](directory/member-heap-grows.md)

## Fixed

- [A rebuilt survivor takes its state from the replaced site](operations/rebuilt-survivor-imports-replaced-site.md)
- [`remove-node` gave up the only current write replica without `--force`, and the audit then passed](operations/audit-passes-after-given-up-replica.md)
- [A gateway that a restore did not read never returned its copy links, takedowns and deletes](restore/restore-skipped-gateway-loses-links.md)
- [A restore destroyed acknowledged S3 objects after a rollback that nothing had revealed](restore/restore-misses-undetected-rollback.md)
- [One member's old disk could lose a committed entry just after a change of the voters](directory/old-disk-loses-entry-after-membership-change.md)
- [The delete history can be shorter than the trash retention](deletes/history-ends-before-trash.md)
- [Records in uploaded content can hide an intact needle of a file without a superblock](store/embedded-record-hides-intact-needle.md)
- [The search for abandoned parts discarded those of a recoverable object whose holders were down](deletes/collector-discards-parts-of-unreachable-trash.md)
- [The elapsed time could gain 75 s when a member moved to another time namespace](directory/boot-id-ignores-time-namespaces.md)
- [The backup of a cleanly stopped member could be reported as incomplete](restore/log-trailer-after-padding.md)
- [An empty list of IDs looked like a completed takedown or erasure](operations/empty-id-list-exits-zero.md)
- [`trash_retention` was shortened silently](deletes/trash-retention-shortened-silently.md)
- [`admin compact --all` destroyed the trash without a flag](deletes/compact-all-destroys-trash.md)
- [The repeat of an upload got 201 with a deleted ID](uploads/repeat-after-delete-returns-deleted-id.md)
- [In a full site, a converted volume's replicas kept deleted bytes if a holder was lost before their removal](deletes/replicas-stay-after-conversion-loses-holder.md)
- [`remove-node` dropped the fragments kept after `accept-loss` while a replica's holder was down](directory/remove-node-ignores-adopted-fragments.md)
- [A restore revived S3 writes that a rebuild had abandoned, and destroyed acknowledged objects](restore/restore-revives-abandoned-s3-writes.md)
- [`recover --since` stored the content of deleted S3 keys again](restore/recover-since-stores-deleted-s3-objects.md)
- [A restore refused the backup that followed an interrupted substitution](restore/restore-refuses-backup-after-interrupted-substitution.md)
- [In a full site, a compacted stripe kept its old fragments if a holder was lost before their removal](deletes/old-stripe-stays-after-loss-of-data-fragment.md)
- [`accept-loss` refused a needle that neither site can decode](directory/accept-loss-refuses-undecodable-needle.md)
- [`erased` ignored the first attempt of a part that was aborted under another key](deletes/erased-despite-repeated-part-of-other-key.md)
- [A drain dropped the fragments that stay after `accept-loss`](directory/drain-drops-fragments-kept-after-accept-loss.md)
- [The search for a duplicate's winner freed a signed path after two old logs](access/winner-search-rewrites-old-register.md)
- [The remote copy of an expired key blocked the copy of its next use](uploads/expired-remote-copy-blocks-next-copy.md)
- [A gateway that lost its first heartbeat's response logged a wrong gap, or none](restore/lost-heartbeat-response-misdates-log-gap.md)
- [A repeated takedown of an empty S3 object said `never_issued`](names/repeated-takedown-denies-empty-object.md)
- [Repeated deletes lowered a tenant's usage in a large site](access/repeated-deletes-lower-usage.md)
- [An empty S3 object was served after its takedown during a cut](names/takedown-in-cut-serves-empty-object.md)
- [A site that was rebuilt from old disks listed a taken-down empty object](names/rebuilt-site-lists-empty-takedown.md)
- [The backup of an empty, fenced or rolled-back directory counted as complete](restore/backup-of-outdated-directory-counts-as-complete.md)
- [A backup from the disk of a new directory without the stores' keys counted as complete](restore/disk-backup-of-new-directories-exits-0.md)
- [`erase` always failed for thousands of equal parts](deletes/erase-fails-on-equal-upload-parts.md)
- [`erased` ignored a failed PUT with the content of a multipart object](deletes/erased-despite-refused-put-of-multipart-object.md)
- [A takedown during a multipart upload omitted its last parts](names/takedown-omits-parts-in-flight.md)
- [After a restore, a running fenced site made deletes skip the fence of another replaced generation](restore/fenced-site-hides-unfenced-generation.md)
- [A process whose VM was rolled back with its memory could seal a volume too short, or delete acknowledged objects](directory/memory-rollback-seals-short.md)
- [One site answered 410 to every new cursor of the other's feed](deletes/feed-refuses-cursors-of-other-site.md)
- [`recover --since` called the delete history incomplete although nothing was lost](deletes/tombstone-in-transit-ends-history.md)
- [`accept-loss` in a substitute did not end while the survivor's holders were down](operations/accept-loss-waits-for-other-jobs.md)
- [`accept-loss` gave up a needle that the other site could decode](directory/accept-loss-ignores-decodable-needle.md)
- [`accept-loss` removed a stripe that could still decode the needle](directory/accept-loss-removes-decodable-stripe.md)
- [`init standby` copied tokens that a rotation had revoked](operations/standby-gets-rotated-tokens.md)
- [A standby's node in `--url` took administrative requests](operations/standby-node-takes-admin-request.md)
- [A substitute's gateways passed `/readyz` for 3 s before they reported the resync](operations/substitute-is-ready-before-resync.md)
- [A restore did not report a gateway that had joined since the backup and left the volume maps](restore/restore-misses-gateway-without-a-map.md)
- [A restore lacked the key of objects that were uploaded just after a rebuild or restore](restore/restore-lacks-key-of-recent-uploads.md)
- [A backup from the hour after a substitution needed `--accept-incomplete`](restore/substitution-makes-backup-incomplete.md)
- [A backup that did not reach the other site was refused after its substitution](restore/backup-without-other-site-is-refused.md)
- [A gateway that joined later made the backup after a rebuild incomplete](restore/restore-refuses-after-later-gateway.md)
- [The backup of a new cluster counted as incomplete if a site had died in its first seconds](restore/new-cluster-backup-counts-as-incomplete.md)
- [A command ignores the selected tenant, and the object becomes public](access/cli-ignores-selected-tenant.md)
- [A gateway ignores the default tenant's `--max-age` before its first sync](access/default-max-age-before-first-sync.md)
- [Direct reads evade a key's rate and priority](access/direct-reads-bypass-key-rate.md)
- [A quota does not hold while one directory is down](access/directory-outage-suspends-quota.md)
- [`erasure-status` names another tenant's object as a possible duplicate](access/erasure-names-other-tenants-object.md)
- [A delayed drain or resync limit undoes a later one](access/late-drain-undoes-later-change.md)
- [An abandoned request makes a private tenant public again](access/late-tenant-change-undoes-private.md)
- [`/metrics` names private tenants without a token](access/metrics-name-private-tenants.md)
- [A loss of register logs that is dated over a day ahead is ignored](access/misdated-register-loss-is-ignored.md)
- [An open tus request stores data after its key's revocation](access/open-tus-request-outlives-revocation.md)
- [A revocation that only one site has exits with 0](access/partial-revocation-exits-zero.md)
- [At the quota, a key that can only upload learns the size of an S3 object](access/quota-error-reveals-object-size.md)
- [A quota refuses writes that do not raise the usage](access/quota-refuses-smaller-overwrite.md)
- [Each read takes 3 s at a restarted gateway that reaches no directory](access/reads-wait-for-first-sync.md)
- [A recount counts deleted objects, and says that it is accurate](access/recount-counts-deleted-objects.md)
- [A recount never ends while a client makes tus uploads](access/recount-never-ends-under-tus-uploads.md)
- [`recover --deleted-by` recovers another tenant's deletes](access/recover-selects-other-tenant.md)
- [A restore resets every quota](access/restore-resets-quota.md)
- [A revocation succeeds while a replaced site is unfenced](access/revocation-before-fence-gives-no-warning.md)
- [A revoked key's signed URLs and resumable uploads go on](access/revoked-key-keeps-signed-urls.md)
- [A revoked key deletes objects through an open request](access/s3-open-request-outlives-revocation.md)
- [A takedown of an S3 key lowers the usage twice](access/s3-takedown-lowers-usage-twice.md)
- [A presigned ListParts URL reads the private object](access/s3-v2-url-drops-parameters.md)
- [A default presigned URL for ListParts fails with `MaxParts`](access/s3-v2-url-with-max-parts-is-refused.md)
- [A signed path stores headers that nobody signed](access/signed-path-accepts-unsigned-headers.md)
- [One slow upload suspends every tenant's usage and quota](access/slow-upload-hides-usage.md)
- [`tenant create` failed without site a's gateways, and its repetition was refused](access/tenant-create-fails-without-gateways-of-a.md)
- [An attribute at the start of a token file's line is a token with all scopes](access/token-file-takes-attribute-as-token.md)
- [Objects behind a slow upload count twice after a gateway's pause or a rebuild](access/unsettled-usage-counts-twice.md)
- [The nginx cache refused a large cookie, and missed two kinds of 304](balancers/cdn-refuses-large-cookie.md)
- [Behind a balancer, the Go client kept reading from the other site](balancers/client-keeps-holders-of-other-site.md)
- [HAProxy failed every read by ID that had `Expect: 100-continue`](balancers/haproxy-fails-read-with-expect.md)
- [Behind HAProxy, nobody could delete at a full site, or take an object down during a cut](balancers/haproxy-full-site-refuses-deletes.md)
- [Behind HAProxy, a refused upload consumed the next request](balancers/haproxy-refused-put-blocks-connection.md)
- [Both balancers took a write to some S3 keys for a signing request, and repeated it](balancers/haproxy-repeats-write-to-signing-suffix.md)
- [nginx acknowledged writes to its internal path, and stored nothing](balancers/nginx-acknowledges-lookup-path.md)
- [nginx dropped metadata whose name has a dot](balancers/nginx-drops-dotted-metadata.md)
- [nginx repeated S3 writes that a gateway had already applied](balancers/nginx-repeats-s3-put.md)
- [With a resolver, nginx waited for DNS if a holder was not listed](balancers/nginx-resolves-unlisted-holder.md)
- [After a site's loss, nginx waited 30 s for one dark gateway of the other site](balancers/nginx-waits-for-dark-gateway-of-other-site.md)
- [`--fallback-url` was ignored with a cluster file](clients/cluster-file-ignores-fallback-url.md)
- [With its own transport, the Go client could not read a gzip object](clients/custom-transport-cannot-read-gzip.md)
- [The Python and JavaScript examples failed for a private tenant](clients/examples-fail-for-private-tenant.md)
- [One ID of another tenant ended `get` and `delete`, with a wrong summary](clients/foreign-id-ends-batch.md)
- [`--quota 0.4` removed the quota](clients/fractional-quota-means-no-limit.md)
- [`admin key list` showed no keys for a misspelled tenant, and exited with 0](clients/key-list-accepts-unknown-tenant.md)
- [With a private tenant's upload-only key, a repeated `put --manifest` uploaded no new file](clients/private-upload-key-cannot-resume-put.md)
- [A mass delete delayed later purges of the CDN by minutes](clients/purge-script-lags-mass-delete.md)
- [One dead gateway stopped all purges of the CDN](clients/purge-script-needs-first-gateway.md)
- [Eleven silent gateways in a row kept the purge script from the feed](clients/purge-script-stalls-on-silent-gateways.md)
- [rclone could not copy or move an S3 object between 4 and 4.656 GiB](clients/rclone-copy-exceeds-object-size.md)
- [A resumed listing gained a column if the first tenant was created meanwhile](clients/resumed-list-changes-columns.md)
- [`Head` and `CheckExistence` ignored the Go client's retry budget](clients/retry-budget-ignores-head.md)
- [The export to S3 altered objects with `Content-Encoding: gzip`](clients/s3-export-decodes-gzip.md)
- [With a rate-limited key, the export to S3 copied nothing](clients/s3-export-fails-with-key-rate.md)
- [The export to S3 omitted every object with a file name, and exited with 0](clients/s3-export-skips-objects-with-filename.md)
- [The documented migration of a bucket dropped a key, and its check passed](clients/s3-migration-merges-unicode-spellings.md)
- [The documented migration skipped keys with a `.` or `..` segment, and its check passed](clients/s3-migration-skips-dot-segments.md)
- [A takedown skipped a list's `BUCKET/KEY` rows if the key had a space](clients/takedown-list-skips-paths-with-spaces.md)
- [A takedown skipped the rows of an S3 listing above its list's first ID](clients/takedown-list-skips-s3-listing-rows.md)
- [A takedown skipped the S3 rows of its list, and exited with 0](clients/takedown-list-skips-s3-names.md)
- [The erasure check took quadratic time in the size of a content group](deletes/content-group-is-parsed-in-quadratic-time.md)
- [An `erase` that named many objects of one chain of links followed the chain for each of them](deletes/erase-of-repeated-puts-exceeds-delete-rate.md)
- [`admin erase` destroyed the trash of another object with the same content](deletes/erase-purges-equal-trash.md)
- [`admin erase` of a large object destroyed the trash of version 1 volumes](deletes/erase-purges-version-1-trash.md)
- [`admin erase` exited with 0 but skipped the parts while a holder was stopped](deletes/erase-skips-parts-of-silent-store.md)
- [`admin erase --wait` did not end beside thousands of other deleted objects](deletes/erase-times-out-on-other-trash.md)
- [`erase` purged nothing for an S3 key that was written hundreds of times with the same content](deletes/erase-times-out-on-repeated-puts.md)
- [`erase --wait` could not purge the abandoned parts of a failed first attempt](deletes/erase-waits-for-abandoned-parts.md)
- [`erase --wait` waited for `trash_retention` after the directory had discarded a duplicate](deletes/erase-waits-for-discarded-duplicate.md)
- [`erased` ignored a multipart object that a copy onto itself replaced](deletes/erased-despite-copied-multipart-object.md)
- [`erased` was reported while parity encoded a hedged duplicate](deletes/erased-despite-duplicate-in-parity.md)
- [`erased` ignored a failed attempt from before a rebuild](deletes/erased-despite-failed-upload-before-rebuild.md)
- [`erased` ignored other attempts of a multipart upload](deletes/erased-despite-interrupted-multipart-upload.md)
- [`erase` timed out for many keys that had had an aborted upload](deletes/erase-times-out-on-keys-with-aborted-uploads.md)
- [`erased` ignored the first attempt of a repeated part of an aborted upload](deletes/erased-despite-repeated-part-of-aborted-upload.md)
- [`erased` ignored a torn append in a volume with a provisional length](deletes/erased-despite-provisional-torn-append.md)
- [`erased` ignored the object that a recovery had made, or had failed to finish](deletes/erased-despite-recovered-copy.md)
- [A torn append in a shared block was forgotten, and never erased](deletes/erased-despite-torn-block.md)
- [The feed answered 410 in a site that was only late](deletes/feed-gap-after-election-in-cut.md)
- [The feed skipped a replayed delete without a 410](deletes/feed-omits-replayed-delete.md)
- [A replaced site served deleted objects for 40 s after its fence](deletes/fenced-site-serves-deleted.md)
- [A takedown or `erase` of an original ended the trash of its recovered object](deletes/original-ends-trash-of-recovered.md)
- [One deleted duplicate in a stripe kept the erasures of other objects of its length `pending`](deletes/parity-matches-other-content.md)
- [After a restore, a new consumer of the feed always got 410](deletes/restored-feed-refuses-new-consumer.md)
- [`erased` ignored the object that a repeated S3 write replaced](deletes/s3-erased-despite-repeated-put.md)
- [`erase` of an S3 object could purge the first part of a different, replaced object](deletes/s3-link-names-other-object.md)
- [A takedown of an S3 object without a key barred the recovery of the key's object](deletes/takedown-of-unbound-object-bars-recovery.md)
- [`HaystoreScrubStalled` fires on a new node, and the name table's alert is silent while all its members are stopped](directory/alerts-misread-new-or-stopped-processes.md)
- [An approved drain could wait until disks were added](directory/approved-drain-waits-for-space.md)
- [A store in a crash loop is never repaired, and fires no alert](directory/crash-loop-is-never-repaired.md)
- [After an election, the audit passes with both replicas on one machine](directory/election-hides-shared-machine.md)
- [A new leader takes flash disks for hard disks](directory/election-moves-images-off-flash.md)
- [`status` gave no warning about the name table if the leader's own table was empty](directory/empty-table-hides-warnings.md)
- [A directory logs "resumed from a snapshot of its memory" without a snapshot](directory/false-report-of-memory-rollback.md)
- [Before cluster version 4 is committed, `drain --force` is not forced](directory/forced-drain-is-unforced-before-commit.md)
- [`drain --force` never moves the fragment of a degraded stripe](directory/forced-drain-waits-for-degraded-stripes.md)
- [The manual promised a restart without confirmation for a minute, but a witness covers only 40 s](directory/member-witness-expires-early.md)
- [`HaystorePanic` fires without a panic](directory/panic-alert-fires-without-panic.md)
- [A rack's restart moves the whole flash tier to hard disks](directory/rack-restart-empties-flash.md)
- [After the loss of all its nodes, repairs fill a smaller site and stop uploads](directory/repairs-of-empty-site-keep-no-reserve.md)
- [A full site that loses a node never recovers, whatever is deleted](directory/degraded-stripes-never-compacted.md)
- [A job that waited ten minutes for its coordinator's slot counted as failed](directory/queued-job-counts-as-stalled.md)
- [After the loss of all nodes, repairs filled the site if some dead nodes were not replaced](directory/repairs-fill-site-beside-dead-nodes.md)
- [A full site of six machines that loses one never recovers, whatever is deleted](directory/six-machine-site-never-compacts.md)
- [A store that crashes 6.5 s after each start stays healthy, and fires no alert](directory/slower-crash-loop-is-not-reported.md)
- [Stopped gateways pause the repair of a dead store](directory/stopped-gateways-pause-repair.md)
- [`status` says 0% full for disks that are 95% full](directory/used-share-ignores-open-volumes.md)
- [A DELETE ignored `If-Unmodified-Since`, and deleted](gateway/delete-ignores-unmodified-since.md)
- [The gateway that had acknowledged a delete sent its read to a holder that served it](gateway/direct-read-follows-own-delete.md)
- [Two gateways redirected a direct read to each other](gateway/direct-reads-redirect-in-a-loop.md)
- [A download continued after its object had expired](gateway/download-continues-after-expiry.md)
- [An HTTP/1.0 upload on a reused connection got 404](gateway/http10-keep-alive-upload-gets-404.md)
- [A clip on slow disks got 503 behind a load balancer](gateway/preload-exceeds-balancer-timeout.md)
- [Browsers could not read S3's errors for an expired URL, a quota or a link cut](gateway/s3-errors-lack-cors-headers.md)
- [ListParts sent a paginator back to the first part](gateway/s3-list-parts-pagination-never-ends.md)
- [`aws s3 sync --exact-timestamps` downloaded everything in every run](gateway/s3-listing-time-differs-from-head.md)
- [A copy that took over 30 s never succeeded through nginx](gateway/s3-long-copy-times-out.md)
- [Slow S3 clients failed other tenants' listings and deletes](gateway/s3-paused-listings-block-other-tenants.md)
- [Without a spool, two slow XML bodies failed other tenants' large deletes](gateway/s3-stalled-xml-without-spool-blocks-deletes.md)
- [The JavaScript SDK's presigned uploads always failed](gateway/s3-presigned-put-checks-empty-checksum.md)
- [A public S3 object answered 404 to a request with a bearer token](gateway/s3-public-read-denied-with-bearer.md)
- [Public and presigned S3 reads answered 403 to CloudFront](gateway/s3-public-read-refuses-cdn-header.md)
- [A key without the scope `delete` got 403 when it repeated a PutObject after a 503](gateway/s3-repeated-put-needs-delete-scope.md)
- [A few XML bodies or some hundred listings took a node to twice its memory limit](gateway/s3-xml-body-exceeds-memory.md)
- [Uploads got 201 but lost their stored headers after a restart or during a rebuild](gateway/starting-gateway-drops-stored-headers.md)
- [A native upload ignored its conditions](gateway/upload-ignores-conditions.md)
- [A viral clip with a stored header cost the stores 12 times its bytes](gateway/viral-clip-with-headers-evicts-cache.md)
- [Unacknowledged writes on returning disks destroyed acknowledged objects](names/abandoned-write-destroys-s3-object.md)
- [A key that was neither found nor listed refused `If-None-Match: *`](names/absent-key-refuses-create-only-put.md)
- [After `accept-name-loss`, the rollback of one site stopped S3 writes again](names/accepted-loss-returns-after-rollback.md)
- [DeleteBucket took 36 s for 200 keys whose takedown was pending](names/bucket-deletion-is-slow-after-takedowns.md)
- [The return of current disks did not end a loss of names](names/current-disks-do-not-end-name-loss.md)
- [A copy of an empty S3 object to itself undid a change of its metadata](names/empty-self-copy-undoes-metadata.md)
- [A file from another cluster stopped S3 in both sites](names/foreign-name-version-stops-s3.md)
- [`If-Match` succeeded on an S3 key whose content was deleted](names/if-match-accepts-deleted-content.md)
- [An S3 key was listed and partly served after the takedown of a later part](names/key-outlives-later-part.md)
- [A leader's wrong clock kept deleted S3 objects on the disks](names/leader-clock-step-blocks-s3-garbage.md)
- [A killed directory leader failed S3 writes](names/leader-crash-fails-s3-writes.md)
- [A listing showed an S3 key whose takedown was pending](names/listing-shows-taken-down-key.md)
- [A multipart completion acknowledged bytes that only one site had](names/multipart-completes-without-substitute.md)
- [Reads of names waited 5 s for their 503 during a restore](names/name-reads-wait-during-restore.md)
- [A site that was rebuilt beside old disks never got the names of the current ones](names/rebuilt-site-misses-returned-names.md)
- [A restore replayed an accepted loss after the removal of two gateways](names/removed-gateways-hide-accepted-loss.md)
- [An S3 write can run twice if its home group is rebuilt during the call](names/repeated-call-runs-name-write-twice.md)
- [A repeated takedown of an S3 key did not print the IDs for `erase`](names/repeated-takedown-loses-ids.md)
- [A restore silently lost the S3 writes that only removed gateways had logged](names/replay-misses-removed-gateways.md)
- [A restore replayed S3 writes that `accept-name-loss` had given up](names/replay-revives-abandoned-history.md)
- [A restore loses every S3 write since the backup](names/restore-loses-later-names.md)
- [A restore published a bucket that had been made private](names/restore-reopens-private-bucket.md)
- [A restore revived S3 keys that were deleted before its backup](names/restore-revives-keys-deleted-before-backup.md)
- [rclone could not overwrite a restored key whose object was gone](names/restored-key-cannot-be-repaired-by-rclone.md)
- [A multipart completion acknowledged a deleted part](names/restored-upload-completes-with-deleted-part.md)
- [After a rollback to cluster version 4's release, deleted S3 objects stayed on the disks](names/rollback-blocks-s3-garbage.md)
- [S3 says that the other site is unreachable while no gateway can write its name log](names/s3-blames-link-for-full-logs.md)
- [DeleteBucket never answered beside concurrent writes](names/s3-bucket-delete-never-returns.md)
- [An interrupted DeleteBucket left parts that nobody could delete](names/s3-bucket-delete-orphans-parts.md)
- [A stored Cache-Control let caches serve a deleted S3 object for a year](names/s3-cache-control-outlasts-delete.md)
- [A copy of a taken-down S3 key got 503 for ever](names/s3-copy-of-taken-down-key-gets-503.md)
- [Each overwrite took permanent space in the name table](names/s3-overwrites-grow-name-table.md)
- [S3 overwrites pushed native deletes out of the delete history](names/s3-overwrites-trim-delete-history.md)
- [An S3 read returned an older value during an election in one site](names/s3-read-regresses-during-election.md)
- [Concurrent copies of an S3 key to itself got 412 although `If-Match` was true](names/s3-self-copy-fails-true-if-match.md)
- [A copy of an S3 key to itself brought the deleted key back](names/s3-self-copy-undoes-delete.md)
- [A self-copy with a new checksum undid concurrent changes of tags and the ACL](names/s3-self-copy-undoes-update.md)
- [A key without the scope `sign` could publish a `private` object by a self-copy](names/s3-self-copy-publishes-private-object.md)
- [A taken-down S3 key answered 304, so caches kept it](names/s3-takedown-answers-304.md)
- [Rollbacks of one site after the other were reported as a loss of names](names/sequential-rollbacks-stop-names.md)
- [`status` showed names as `UNAVAILABLE` although only the leader's table had stopped](names/status-takes-one-table-for-the-group.md)
- [A fatal error of the name table ended the directory's process](names/table-failure-ends-directory.md)
- [A member whose name table did not open retried for ever](names/table-open-failure-never-rejoins.md)
- [One unreadable sector of a name table stopped half of all S3 writes](names/table-read-error-stops-s3-writes.md)
- [A takedown of many S3 keys reported deleted keys as `never_issued`, and lost their IDs](names/takedown-of-many-keys-loses-ids.md)
- [A takedown by name printed only the IDs of an object that was written during it](names/takedown-prints-only-the-replacement.md)
- [A takedown of a key without an object left its open multipart uploads](names/takedown-skips-uploads-of-absent-key.md)
- [A takedown of a key with many open multipart uploads never ended](names/takedown-stalls-on-open-uploads.md)
- [One undeletable ID kept up to 1,000 rows of garbage in the queue](names/undeletable-id-blocks-garbage.md)
- [`accept-loss` gave up an open volume whose replicas the other site recorded](operations/accept-loss-ignores-open-replicas-of-peer.md)
- [`admin audit` asked a replaced site, and passed although the substitute was empty](operations/audit-asks-replaced-site.md)
- [`drain --wait` reports "holds no copies" when the directory is rebuilt](operations/drain-wait-succeeds-at-directory-rebuild.md)
- [The drill passed a standby whose `directory.max_cluster_version` was too low](operations/drill-ignores-standby-version-limit.md)
- [Starting a standby with a used generation stopped the live site's directory for good](operations/new-standby-replaces-live-substitute.md)
- [`drain --rack --wait` reports "holds no copies" before all of the rack's nodes have registered](operations/rack-drain-misses-unregistered-node.md)
- [After a rebuild, `drain --rack --wait` waits without end for a node that was removed earlier](operations/rack-drain-waits-for-removed-node.md)
- [A substitute whose directory was rebuilt quickly refused deletes](operations/rebuilt-substitute-stays-standby.md)
- [A substitution with a used generation succeeded without a fence](operations/reissued-generation-skips-fence.md)
- [`admin restart --all` waits without end in a site with uneven racks](operations/restart-waits-forever-for-uneven-racks.md)
- [`substitute-site` fenced the only readable copy without `--force` if the survivor's holders were dead](operations/substitution-ignores-dead-holders.md)
- [`directory backup --from-disk` exited with 0 although the log had lost its end](restore/backup-ignores-truncated-log.md)
- [After a substitution, a backup could list the replaced site's nodes](restore/backup-lists-replaced-site.md)
- [`directory backup --from-disk` omitted all names without a warning](restore/disk-backup-silently-omits-names.md)
- [A backup that lacked names passed `verify` and `restore`](restore/incomplete-backup-passes-verify.md)
- [An earlier release's `directory backup` replaced a backup by one without names, tenants and keys](restore/old-backup-command-omits-names.md)
- [An earlier release's `directory restore` dropped the names of a new backup](restore/old-restore-command-drops-names.md)
- [The runbook of a rebuild passes `--new-cluster`](restore/rebuild-runbook-declares-new-cluster.md)
- [`recover --since --only-site` selects deletes through the other site](restore/recover-only-site-selects-other-site.md)
- [A repeated restore reports buckets as private, and leaves them public](restore/repeated-restore-keeps-public-buckets.md)
- [A restore after an interrupted one brought deleted S3 keys back](restore/repeated-restore-revives-deleted-keys.md)
- [A restore ended the trash retention](restore/restore-ends-trash-retention.md)
- [A restore after two substitutions forgot the second replaced site](restore/restore-forgets-replaced-generations.md)
- [A restore of a backup from cluster version 3 undoes the last revocations](restore/restore-of-version-3-undoes-revocation.md)
- [A restore undid a delete whose gateway had an old or unwritable log](restore/restore-trusts-old-delete-log.md)
- [A restore undid the revocations and `--private` of the last 5 s](restore/restore-undoes-last-revocation.md)
- [The audit counted stale parity while a data fragment lagged](store/audit-counts-stale-parity.md)
- [Stale parity was not rewritten after `admin compact`](store/compacted-stripe-keeps-stale-parity.md)
- [A purge in place failed on a file system without a free block](store/purge-fails-on-full-file-system.md)
- [The purge reserve shrank for good on a disk that stayed full](store/purge-reserve-shrinks.md)
- [A purge of small objects exceeded `memory_limit`](store/purge-of-small-objects-exceeds-memory.md)
- [Stale parity could not be purged if the missed purge exceeded one batch](store/stale-parity-is-not-purged.md)
- [The README's test command failed where `/dev/shm` is large](testing/disk-check-test-renames-across-file-systems.md)
- [A test of `admin export` waited for every other writer of the machine](testing/export-test-syncs-the-shared-disk.md)
- [No test of durability in CI met a real sync](testing/fault-tests-meet-no-real-sync.md)
- [`TestIdleConnectionYieldsItsSlot` failed on a busy machine](testing/idle-connection-test-outlasts-deadline.md)
- [Tests of a link cut began before the gateway's prober had connected](testing/link-tests-race-the-first-handshake.md)
- [Tests on clusters began before the name table had started](testing/tests-start-before-the-name-table.md)
- [After all wall clocks stepped forward, uploads were dated by the elapsed time](time/clock-step-backdates-uploads.md)
- [Each restart of a site's directory during a cut lost up to 2 s of elapsed time](time/directory-restarts-delay-elapsed-time.md)
- [`erased` was reported while a stopped node had the object, after a rebuild during a time gap](time/erased-after-rebuild-in-time-gap.md)
- [Objects expired up to a minute early after a restart with fast clocks](time/fast-clocks-expire-objects-early.md)
- [`admin list --since` omitted uploads that were made during a time gap](time/list-since-omits-uploads-of-time-gap.md)
- [A site that was rebuilt during a time gap accepted used signed paths again](time/rebuild-in-time-gap-reuses-signed-path.md)
- [An outage of 55 s opened a gap that needed an operator](time/short-outage-opens-time-gap.md)
- [A used signed path took a second object after a time gap and a substitution](time/substitution-after-time-gap-reuses-signed-path.md)
- [A gateway with a wrong clock gave its objects a wrong upload time for good](time/wrong-clock-stores-wrong-upload-time.md)
- [A direct upgrade from cluster version 2 forgot half of the idempotency keys](upgrades/direct-upgrade-forgets-keys.md)
- [A gateway of an older build stayed ready after the commit, and denied S3 keys](upgrades/old-gateway-stays-ready-after-commit.md)
- [The other site's duplicates could fill a gateway's queue of withdrawn objects](uploads/adopted-losers-displace-withdrawn-objects.md)
- [With frozen disks, an upload was refused after up to 34 s instead of 30](uploads/frozen-disks-delay-refusal.md)
- [A tus completion with an unknown outcome kept its chunks](uploads/interrupted-tus-completion-keeps-chunks.md)
- [The keyed repeat of a large upload timed out, and that of a deleted object was compared by a weak hash](uploads/large-keyed-repeat-times-out.md)
- [One tenant's refused conditional PUTs stopped every upload at a gateway that reported ready](uploads/refused-puts-block-uploads.md)
- [A substitute's live tus uploads got 404 from the survivor and from the replaced site](uploads/survivor-asks-replaced-registers.md)
- [A tus upload of several requests completed only while both directories had a majority](uploads/tus-completion-needs-directories.md)
- [A gateway that stopped after a tus completion without a directory lost the links to its chunks](uploads/tus-links-lost-with-gateway.md)
- [The chunks of a completed tus upload stayed live after the loss of its gateway's site](uploads/lost-site-keeps-tus-chunks.md)
- [A live duplicate outlasted its object's delete](uploads/tus-retry-leaves-live-duplicate.md)
- [A register was taken for unused after its holders had lost their logs](uploads/registers-lost-with-their-holders.md)
- [With one holder down, an overtaken repeat left a live duplicate](uploads/overlapping-repeat-keeps-duplicate.md)
- [A tus completion needed the directories if its gateway had no open volume for small objects without a TTL](uploads/tus-marker-needs-default-volume.md)
- [A keyed or signed upload's duplicate outlasted the delete of an unreported winner](uploads/unreported-winner-keeps-duplicate.md)
- [A small tenant's usage is wrong by several percent, without a warning](directory/small-tenant-usage-is-wrong.md)
- [One damaged header could hide the intact needles of a file without a superblock](store/damaged-header-decides-salt.md)
- [Stuck members took a cursor beyond their failed command for a rollback](directory/stuck-majority-reports-rollback.md)
- [`substitute-site` fenced the only site that had the old objects, without `--force`](operations/substitution-check-ignores-resync.md)
- [After a restore, `erasure-status` said `erased` while an unacknowledged duplicate was live](deletes/erased-despite-restore.md)
- [The feed of deletes answered 410 after concurrent deletes in the other site](deletes/reordered-pushes-break-feed.md)
- [The S3 key of a taken-down object answered 503 for ever](deletes/takedown-leaves-name.md)
- [After both sites lost writes of names, the table served what was left](directory/both-sites-lose-names-silently.md)
- [The refill of a restarted node ended without the only holder of a value](uploads/refill-skips-last-holder.md)
- [One stopped node kept all later erasures `pending`](deletes/stopped-node-blocks-later-erasures.md)
- [`erasure-status` said `erased` while only stopped stores had a crashed gateway's append of the content](deletes/erased-despite-append-on-stopped-store.md)
- [After a store was killed during uploads, every later erasure stayed `pending`](deletes/removed-tail-blocks-erasures.md)
- [`erasure-status` ignores a removed disk that had returned after `confirm-destroyed`](deletes/erased-despite-returned-disk.md)
- [A site that starts from old disks serves deleted objects until it reaches a witness of the delete](directory/isolated-rollback-serves-deleted.md)
- [With frozen disks, an upload got no answer for up to 92 s](uploads/attempts-restart-append-timeout.md)
- [The bytes of a torn append are not erased, and `erasure-status` says `erased`](deletes/torn-append-outlives-erasure.md)
- [A wrong clock of the directory's leader hid a hedged duplicate from `erasure-status`](time/leader-clock-hides-duplicate.md)
- [The duplicate of a hedged upload stayed live if its gateway was lost right after the 201](uploads/hedge-duplicate-outlives-delete.md)
- [After a restore, `erasure-status` searches every volume for an object that is newer than the backup](restore/restore-erasure-searches-all-volumes.md)
- [Overload can outlast its cause, and starved nodes raise a false "link is down"](gateway/overload-outlasts-its-cause.md)
- [At a `memory_limit` of 256 MiB, the least budgets added up to more than the limit](gateway/least-budgets-exceed-memory.md)
- [A failed write of the orphan file was not retried](gateway/orphan-file-is-not-retried.md)
- [A delete under a site's time that was ahead made both sites rewrite its volume without end](uploads/future-delete-repeats-rewrites.md)
- [`recover --since` omitted the deletes through a site whose time was behind](time/recover-omits-site-with-slow-clocks.md)
- [A site that restarts with slow clocks serves expired objects again](time/slow-clocks-serve-expired.md)
- [A step of the clocks erased unexpired objects, or gave 404 for them](time/wrong-clocks-destroy-unexpired.md)
- [An object stayed although nobody got its ID](gateway/crash-before-201-keeps-object.md)
- [`erasure-status` said `erased` while a crashed gateway's copy of the content was served](deletes/erased-despite-crash-duplicate.md)
- [`erasure-status` said `erased` while a stopped gateway's duplicate of the object was live](deletes/erased-despite-stopped-gateway.md)
- [`GET /objects` accepted another cluster's cursor, and listed only part of the objects](operations/listing-accepts-foreign-cursor.md)
- [An upload was acknowledged with an ID that had expired](time/repeat-returns-expired-id.md)
- [A tus chunk that a fault leaves unrecorded stays until its upload's expiry](uploads/tus-unrecorded-chunk-stays.md)
- [The discard of unacknowledged uploads could delete acknowledged chunks and objects](uploads/winner-discards-acknowledged-needles.md)
- [A request could get 503 in the instant in which a restarted node rejoined the registers](uploads/holder-without-layout-fails-request.md)
- [An upload with `object_ttl` never expired](uploads/upload-ignores-object-ttl.md)
- [`HEAD` with `X-HTTP-Method-Override: DELETE` terminated a tus upload](uploads/head-override-terminates-upload.md)
- [The clients' `HAYSTORE_URL` replaced a node's `url`](operations/client-url-overrides-node-url.md)
- [`accept-loss` during a site outage could give up an acknowledged object, which `list` and `export` then omitted](gateway/accept-loss-omits-acknowledged.md)
- [`accept-loss` gave up needles of which a lagging member of the other site knew no shard](directory/accept-loss-trusts-lagging-member.md)
- [The collector took a manifest whose loss was accepted for absent, although the other site served it](directory/accepted-loss-collects-parts.md)
- [`add-disk` gave up an unmounted disk of the same node](store/add-disk-abandons-unmounted-disk.md)
- [A short replica that returned through `add-disk` made the collector delete a live object's parts](directory/added-old-disk-collects-parts.md)
- [With an isolated node first in `--url`, `status` reported a total outage and admin commands failed](operations/admin-stops-at-isolated-node.md)
- [No alert fired for repaired corruption, or for unreadable volumes in a mass failure](operations/alerts-miss-their-condition.md)
- [A stopping gateway resets the connections in its accept queue, which fails uploads behind nginx](gateway/stop-resets-accept-queue.md)
- [`directory backup --from-disk` succeeded without a corrupt end of the log](restore/backup-ignores-corrupt-log-tail.md)
- [`directory backup --from-disk` failed on a read-only mount](restore/backup-fails-on-read-only-disk.md)
- [A backup omitted the tombstones of volumes without a record](restore/backup-omits-tombstones.md)
- [After a backward step of the clocks, expired volumes stayed until the next sweep](time/backward-step-postpones-expiry.md)
- [The balancers truncated paused downloads](balancers/balancers-cut-paused-downloads.md)
- [The body of a batch delete or an admin request had only the headers' 10 s](time/batch-body-has-header-timeout.md)
- [A batch delete with `"dry_run": true` deleted its objects](gateway/batch-delete-ignores-fields.md)
- [A batch of deletes used up its attempts sooner than a single delete](gateway/batch-delete-ignores-retry-after.md)
- [A blocked Raft loop blocked the other members' calls](gateway/blocked-raft-loop-blocks-calls.md)
- [A busy period made a gateway with a wrong MTU ready for uploads again](transport/busy-period-ends-mtu-withdrawal.md)
- [Slow readers of ranges kept whole evicted clips in memory](gateway/cached-range-retains-whole-clip.md)
- [The nginx cache answered `If-Unmodified-Since` with 412](balancers/cdn-applies-date-precondition.md)
- [Behind the nginx balancer, the cache kept a response fresh beyond its object's expiry](balancers/cdn-behind-nginx-extends-max-age.md)
- [The nginx cache served a private object without a signature](balancers/cdn-caches-signed-url.md)
- [The nginx cache answered a strong read of a deleted object with 200](balancers/cdn-caches-strong-reads.md)
- [The nginx cache answered a malformed purge with the status of success](balancers/cdn-confirms-malformed-purge.md)
- [The nginx cache's own 412 and 416 were cacheable](balancers/cdn-errors-are-cacheable.md)
- [The nginx cache kept an object fresh beyond its expiry](balancers/cdn-extends-max-age.md)
- [A hit of the nginx cache answered two kinds of requests unlike a gateway](balancers/cdn-hit-differs-from-gateway.md)
- [Through the cache, a cluster with `require_signed_urls` ignored ranges and conditions](balancers/cdn-ignores-private-ranges.md)
- [In an expiring object's last second, the nginx cache ignored ranges and conditions](balancers/cdn-ignores-range-in-last-second.md)
- [A slow fill put a deleted object back into the nginx cache for 24 hours](balancers/cdn-late-fill-restores-deleted.md)
- [The nginx cache logged an error, with the ID and signature, for every read](balancers/cdn-logs-error-for-every-read.md)
- [A purged object gave `ErrUnavailable` through the nginx cache](balancers/cdn-purge-404-is-foreign.md)
- [On a full disk, a purge of the nginx cache failed, and could answer as if it had succeeded](balancers/cdn-purge-fails-on-full-disk.md)
- [After a restart, the nginx cache served deleted and purged objects](balancers/cdn-restart-serves-purged.md)
- [After a new `cdn-nginx.conf` was installed, the cache served objects that had been purged during a slow fill](balancers/cdn-upgrade-forgets-purges.md)
- [409, 415, 422 and redirects were counted as 500](gateway/client-errors-count-as-500.md)
- [The client took 2 s to fall back from IPv6 to IPv4](clients/client-loses-ipv4-fallback.md)
- [After an outage of both directories, a volume was rewritten for each delete](time/clock-gap-repeats-rewrites.md)
- [With the other site dark, signed and expiring reads got 503 although the clocks were right](time/clock-remedy-fails-during-cut.md)
- [A volume that closed while a relay opened its replica left that replica open for a minute](store/close-during-open-keeps-replica.md)
- [A register's timeout counted as success](uploads/concurrent-slot-takes-many.md)
- [Before cluster version 3 was committed, one lost log could free a contended key](uploads/contended-register-stays-on-two-holders.md)
- [A site refused a small correction of its clocks, although the other site agreed with it](time/corrected-clock-refused-despite-peer.md)
- [After NTP corrected one site's drift, its expiring objects got 503 for good](time/corrected-drift-stays-unconfirmed.md)
- [One flipped bit in a follower's database made a store serve deleted objects](directory/corrupt-member-table-undoes-deletes.md)
- [A corrupt upload stayed, and ended the whole `put`, if the token could not delete](gateway/corrupt-upload-needs-delete-scope.md)
- [A listing that was continued with `--cursor` evaluated an age in `--since` again, and omitted objects](gateway/cursor-shifts-since.md)
- [A manifest that was cut behind a quote became unreadable](clients/cut-manifest-corrupts-next-row.md)
- [During a link cut, a slow `data_dir` kept downloads out of the spool](gateway/cut-stops-download-spool.md)
- [A store acknowledged appends to a file that had been unlinked](store/damaged-open-replica-takes-appends.md)
- [After a holder died during an upload, rewrites of that volume failed until the trash retention ended](gateway/dead-holder-blocks-rewrites.md)
- [With the first name server silent, restarted processes never rejoined](transport/dead-name-server-blocks-dials.md)
- [A decode left out holders that were marked down but served](store/decode-skips-returned-holders.md)
- [A burst of degraded reads was refused instead of queued](gateway/degraded-burst-refused.md)
- [`delete ID.csv` deleted the object ID, and not the objects in that file](clients/delete-list-named-by-id.md)
- [One flipped bit in a delete log made a restore delete a live object](deletes/delete-log-bit-flip-deletes-live-object.md)
- [`recover --since` exited with 0 without deletes that a gateway had acknowledged](deletes/delete-log-loses-acknowledged.md)
- [`delete` silently skipped a row whose first cell was `#`](gateway/delete-skips-hash-cell.md)
- [Other bytes of equal size and CRC32C got a key's deleted ID](uploads/deleted-key-takes-equal-checksum.md)
- [Three reads of a deleted object made the Go client avoid a healthy site](gateway/deleted-reads-mark-site-down.md)
- [A deleted log of registers counted as complete, so a rebuilt directory recorded no loss](uploads/deleted-register-logs-count-as-complete.md)
- [A gateway's batch of deletes in over 16,384 volumes was refused whole](gateway/deletes-exceed-volume-limit.md)
- [The gateway that acknowledged a delete served the object again after 80,000 further deletes](gateway/deleting-gateway-forgets-delete.md)
- [`drain --wait` exited with 0 while a job built a shard on the drained disk](directory/drain-ignores-running-job.md)
- [A drain reported "holds no copies" for the only nodes with a volume's trash](deletes/drain-leaves-imported-trash.md)
- [An election failed uploads through HAProxy](balancers/election-fails-uploads-through-haproxy.md)
- [After an election, long-dead nodes counted as a mass failure, and repair stopped](directory/election-pauses-repair.md)
- [An election reset the age behind `HaystorePartCollectionBlocked`](directory/election-resets-blocked-collection.md)
- [A member without state left restarted gateways of the other site without peers](directory/empty-member-gives-no-peers.md)
- [In a large site, a node's transfer of registers could outlast the next epoch](uploads/epoch-rehashes-all-registers.md)
- [After a directory rollback, `erasure-status` ignored the disk of a removed node](deletes/erased-after-rollback-and-removal.md)
- [`erasure-status` missed duplicates and parts that their stores did not know as deleted](deletes/erased-before-stores-know-duplicate.md)
- [`erasure-status` ignored removed disks, and nodes that had been down since a rebuild](deletes/erased-despite-absent-node.md)
- [`erasure-status` said `erased` while a removed disk had an expired copy](time/erased-despite-expired-original.md)
- [After a rollback, the directory named no obstacle to `erased` although a missing disk had a shard](deletes/erased-despite-missing-disk.md)
- [`erasure-status` said `erased` while the partial file of a job had the bytes](deletes/erased-despite-partial-file.md)
- [`erasure-status` said `erased` for a recovered object while its original was on disk](deletes/erased-despite-recovered-original.md)
- [`erasure-status` of a recovered object omitted a later duplicate of its original](deletes/erased-despite-repeat-after-recover.md)
- [`erasure-status` said `erased` while another tus upload to the same signed path had the bytes](deletes/erased-despite-restarted-tus-upload.md)
- [`erasure-status` said `erased` while the chunks of a resumable upload, or the duplicate of a repeated one, were on disk](deletes/erased-despite-tus-chunks.md)
- [`erasure-status` and `list` ignored a volume that the directory could not adopt](deletes/erased-despite-unadoptable-volume.md)
- [After a directory's rollback, the proof for a duplicate's delete could miss a repeat](deletes/erased-epoch-hides-repeat.md)
- [Errors of the operator endpoints lacked the documented format](gateway/error-format-outside-gateway.md)
- [An append that outlasted its volume's expiry was repeated eight times, and got 503](time/expired-append-is-repeated.md)
- [An expired HTTPS certificate replaced a valid one](time/expired-https-certificate-installed.md)
- [Expired keys pushed a live signed path out of a table](time/expired-keys-evict-signed-path.md)
- [`erasure-status` and `recover` called an expired object `live`](time/expired-object-reported-live.md)
- [`admin export` continued the checkpoint of another cluster, and omitted objects](clients/export-resumes-foreign-checkpoint.md)
- [`admin export` failed with `admin_listen`](clients/export-with-admin-listen.md)
- [A target could commit its shard after the job had failed](store/failed-job-commits-its-shard.md)
- [An upload got its 503 late while every new volume failed](gateway/failing-volumes-prolong-upload.md)
- [After a forward step of the clocks, deleted bytes stayed until the next sweep](time/forward-step-postpones-erasure.md)
- [With full register tables, one transient 503 made a `Put` fail for good](uploads/full-key-table-fails-put-after-cut.md)
- [With five open volumes on one store, its pause failed uploads](store/full-pool-waits-for-paused-store.md)
- [Old data filled a small rebuilt site, and both sites then refused uploads](directory/rebuild-fills-small-site.md)
- [A full site did not compact a volume that was on flash or due for conversion](gateway/full-site-keeps-deleted-on-flash.md)
- [`get` wrote 3 of 12 listed objects, and reported success](clients/get-drops-listed-objects.md)
- [`get ID -d . --overwrite` refused to replace a damaged download](clients/get-refuses-damaged-download.md)
- [`get -o /dev/stdout >> FILE` destroyed the earlier content of FILE](clients/get-replaces-redirected-output.md)
- [The collector's wait for a replaced disk kept abandoned parts beyond `erase_deadline`](deletes/given-up-disk-delays-erasure.md)
- [Pipelining or half-closed clients made an idle gateway refuse other reads](gateway/half-closed-clients-block-reads.md)
- [HAProxy ended a large upload on a slow link](balancers/haproxy-aborts-backpressured-upload.md)
- [HAProxy ended uploads that a stopping gateway would have finished](balancers/haproxy-cuts-uploads-at-orderly-stop.md)
- [An upload through HAProxy outlasted its dark gateway by more than 10 s](balancers/haproxy-dark-upload-ends-late.md)
- [Behind HAProxy, an object stayed although its client had disconnected before the 201](balancers/haproxy-disconnect-keeps-object.md)
- [After a brief outage, HAProxy held an upload at a dark gateway for up to an hour](balancers/haproxy-holds-tus-patch-at-dark-gateway.md)
- [HAProxy did not start while one site's names did not resolve](balancers/haproxy-needs-all-names.md)
- [The Python example gave up when HAProxy refused a large upload](balancers/haproxy-resets-refused-large-upload.md)
- [`HEAD` answered 200 for an object that every replica had lost](gateway/head-of-lost-object.md)
- [With a wrong path in its URL, the Go client reported live objects as deleted](gateway/head-takes-unknown-path-for-deleted.md)
- [After a cut, a site with slow clocks acknowledged objects that had already expired](time/healed-link-accepts-wrong-expiry.md)
- [One paused store took a gateway beyond its memory limit](gateway/hedged-clips-exceed-memory.md)
- [With few attempts, a deleted object gave `ErrUnavailable`](gateway/hints-hide-not-found.md)
- [Paused HTTPS downloads kept all clip read memory](gateway/https-paused-downloads-hold-memory.md)
- [One hung read blocked every later scrub of its node](store/hung-disk-blocks-later-scrubs.md)
- [One hung disk held its node's append memory for ever](store/hung-disk-holds-append-memory.md)
- [A hung disk made other nodes' reads of its store's healthy disks fail](store/hung-disk-holds-reply-memory.md)
- [A hung disk raised no alert](operations/hung-disk-raises-no-alert.md)
- [Hung handlers had no bound across connections](gateway/hung-handlers-pile-up.md)
- [A hung secret file kept removed tokens valid](operations/hung-secret-blocks-revocation.md)
- [A hung `data_dir` hung uploads and clip reads while the gateway reported ready](gateway/hung-spool-blocks-gateway.md)
- [A hung `url_secret_file` that all gateways shared stopped all writes through HAProxy](operations/hung-url-secret-stops-all-writes.md)
- [Idle clients could take all descriptors, and so keep a removed token valid](gateway/idle-clients-block-revocation.md)
- [At `max_connections`, health checks and new requests got no answer](gateway/idle-connections-block-health-checks.md)
- [An interrupted `put` recorded no upload whose reply was lost](clients/interrupted-put-loses-late-reply.md)
- [An interrupted `put` recorded no upload whose reply took over 15 s](clients/interrupted-put-omits-slow-upload.md)
- [A node that loses the other nodes of a small site failed the other site's first uploads](transport/isolated-relay-fails-large-upload.md)
- [A gateway kept two relays that reached no other store of their site](transport/isolated-relays-are-kept.md)
- [A rolled-back or replaced site behind a cut link answered 404 for IDs whose key it lacked](directory/isolated-rollback-answers-404.md)
- [Jobs dropped trash whose holders were silent, and the removal then erased it](deletes/job-drops-trash-after-pause.md)
- [A disk that failed the writes of every job blocked the erasure of its volumes](store/job-write-errors-ignored.md)
- [One key got two IDs after a crash, in the other site, or without a quorum](uploads/key-forgotten-after-power-loss.md)
- [A repeated key returned the ID of a deleted duplicate](uploads/key-returns-deleted-duplicate.md)
- [A repeated `put` with a key deleted the first run's object](uploads/keyed-repeat-deletes-object.md)
- [Keyed uploads filled the register tables, and stopped tus uploads and signed paths](uploads/keys-block-tus-and-signed.md)
- [The runbook for erasing an account did not finish for an object above 16 MiB](deletes/large-object-erasure-names-no-volume.md)
- [Parts that moved from flash to hard disks during their upload counted as lost](gateway/large-upload-fails-after-demotion.md)
- [Parts that moved into a stripe during their upload counted as lost](gateway/large-upload-fails-after-striping.md)
- [A volume that expired during a directory's rebuild or rollback stayed on that site's disks](time/late-record-keeps-expired-volume.md)
- [A leader whose clock was ahead ended reservations early](time/leader-clock-ends-reservation.md)
- [A partial partition of a leader stopped deletes and new volumes in both sites](directory/leaders-cannot-reach-each-other.md)
- [Leases expired in the surviving site although its directory was back](directory/lease-waits-for-dark-site.md)
- [A link that carried no object counted as up](transport/link-mtu-hangs-uploads.md)
- [A link outage of over a minute sealed the open volumes](directory/link-outage-seals-volumes.md)
- [`admin list` failed for a whole site outage if the dark site had just allocated a volume](operations/list-fails-during-site-outage.md)
- [A node whose clock was behind listed expired objects](time/list-has-expired-objects.md)
- [After a restore with skipped stores, `list` and `export` omitted objects and succeeded](restore/list-omits-skipped-stores.md)
- [`admin list` took an old replica's end for the volume's, and omitted objects with exit code 0](operations/list-trusts-short-replica.md)
- [A gateway that the directory could not call failed every upload, and reported ready](gateway/live-writer-counts-as-gone.md)
- [A starting gateway answered 404 for live tus uploads](gateway/loading-gateway-denies-uploads.md)
- [A losing proposal deleted an object whose ID a repeat had returned](gateway/losing-proposal-deletes-acknowledged.md)
- [A volume that its writer never learned of blocked the search for that writer's abandoned parts](directory/lost-allocation-blocks-collector.md)
- [A low `max_iops` made jobs time out on a disk that served reads](store/low-max-iops-fails-jobs.md)
- [`put --manifest` and the S3 import kept objects of another type or expiry](clients/manifest-ignores-ttl-and-type.md)
- [Requests without a token took a node to 2.5 times its memory limit](gateway/many-query-arguments-exceed-memory.md)
- [A burst of uploads with more than 32 expiry times got 503](time/many-ttls-fail-uploads.md)
- [More than eight overlaps in a tus upload kept its erasure `pending` for 13 days](deletes/many-tus-overlaps-delay-erasure.md)
- [After a slow read, `max-age` reached beyond a signed URL's expiry](gateway/max-age-stale-after-wait.md)
- [A bad sector gave `ENODATA`, which did not count as damage](store/medium-error-never-repaired.md)
- [A member whose table writes failed used a core and ignored SIGTERM](directory/member-spins-on-write-error.md)
- [A min_hedge_delay above 50 ms had no effect on reads](gateway/min-hedge-delay-is-capped.md)
- [After a restore, no command gave up an unread gateway whose disks had moved to another node](store/moved-disk-keeps-gateway-unreplayed.md)
- [A new cluster took running nodes for restarted, and so kept duplicates](uploads/new-cluster-keeps-duplicate.md)
- [A node that restarted during an election could skip its refill](uploads/new-leader-skips-refill.md)
- [Through nginx, a delete waited 30 s for each paused gateway](balancers/nginx-delete-waits-90-seconds.md)
- [nginx ran out of ports at about 470 requests a second for each gateway](balancers/nginx-exhausts-ports.md)
- [Through nginx, an HTTP/1.0 upload without `Content-Length` got 201 for an empty object](balancers/nginx-http10-upload-stores-empty.md)
- [Through nginx, a slow read waited 30 s for the other site, which was dark](balancers/nginx-read-waits-for-dark-site.md)
- [nginx signed no URL while its nearest site was dark](balancers/nginx-signing-needs-nearest-site.md)
- [The balancers could not repeat a signing request with a body in the other site](balancers/nginx-signing-with-body-hangs.md)
- [The collector trusted a provisional length, and deleted the parts of a manifest that a disk brought back later](directory/old-disks-collect-live-parts.md)
- [After a restore, the commands asked to start a skipped gateway that was running an earlier build of version 3](gateway/old-gateway-never-reports-replay.md)
- [One node with an old `data_dir` made registers look unused](uploads/one-old-disk-forgets-registers.md)
- [With little read memory, one paused download made reads of large clips fail](gateway/one-paused-player-blocks-clips.md)
- [One spool write of over 10 s reset every download in the spool](gateway/one-slow-write-resets-spooled-downloads.md)
- [A seal during a site outage could raise an alarm that nothing cleared](directory/outage-seal-keeps-unacknowledged-tail.md)
- [A layout that reached only some nodes blocked registers during a directory outage](uploads/partial-layout-blocks-registers.md)
- [A download that paused for eight minutes near its end was truncated](gateway/pause-near-end-truncates-download.md)
- [A paused gateway refused expiring objects until the link returned](time/paused-gateway-keeps-stale-time.md)
- [One paused store filled a relay and stalled every clip behind it](transport/paused-store-holds-relay-memory.md)
- [A takedown exited with 0 while one site still served the object](deletes/pending-takedown-exits-zero.md)
- [Two pipelined requests without a token crashed a node](gateway/pipelined-304-crashes-node.md)
- [Polling clients blocked the health checks on an operator listener](gateway/polling-clients-block-operator-listener.md)
- [A backup whose time was over an hour ahead made the restore skip logged deletes](restore/postdated-backup-skips-logged-deletes.md)
- [One paused store failed hundreds of uploads while another node was on probation](gateway/probation-defeats-hedging.md)
- [A large `put` failed if the link between the sites was slow](clients/put-fails-on-slow-link.md)
- [`Put` outlasted its context while its body was stalled](clients/put-ignores-context.md)
- [Ctrl-C on a pipeline made `put -` store the truncated input with exit code 0](clients/put-interrupt-stores-prefix.md)
- [Repeating a failed `Put` of a file stored an empty object](clients/put-retry-stores-empty-object.md)
- [`put` printed an ID that had changed in transit](clients/put-returns-corrupt-id.md)
- [`put --manifest` skipped files whose objects had just been deleted](clients/put-skips-deleted-objects.md)
- [`put` with default options failed on a slow uplink](clients/put-slow-uplink.md)
- [`put` stored a mixture of two versions of a file](clients/put-stores-mixed-file.md)
- [`haystore put` ended when a connection to a gateway broke](clients/put-takes-socket-epipe-for-interrupt.md)
- [`safe-to-restart` ignored the directory members of a rack and of reserved nodes](directory/rack-check-ignores-members.md)
- [A drain that left two nodes released a majority of some registers' holders](uploads/rack-drain-loses-registers.md)
- [Approved restarts and a rebuild left registers without a quorum](uploads/rack-restart-loses-register-quorum.md)
- [The error of a failed download of the Go client could wrap `io.EOF`](gateway/reader-failure-wraps-eof.md)
- [The Go client spent all attempts of a read in a dark site](gateway/reads-go-to-dark-site.md)
- [A directory that was rebuilt during an upgrade committed the new version before its nodes had registered](upgrades/rebuild-commits-version-early.md)
- [A rebuilt directory replaced the gateways' routes by empty ones](directory/rebuild-empties-routes.md)
- [A rebuilt directory erased its site's trash in volumes that the other site had emptied](deletes/rebuild-erases-own-trash.md)
- [A rebuild or restore gave every delete a new date](deletes/rebuild-restarts-erase-deadline.md)
- [Stores did not report their tombstones to a rebuilt directory if they had leased from the other site meanwhile](deletes/rebuild-undoes-takedown.md)
- [After a restore, `recover --since` stored an object again that its user had deleted long before that time](restore/recover-after-restore-revives-earlier-delete.md)
- [`recover --before --deleted-by` stored an object again that another token had deleted after the time range](deletes/recover-before-hides-other-token.md)
- [`recover` failed for trash whose data fragment was unavailable in each site](deletes/recover-does-not-decode.md)
- [`directory recover` gave no leader while a stuck survivor ran](deletes/recover-names-stuck-survivor.md)
- [After a directory rebuild, `recover --since` succeeded without the log of a gateway that was down](deletes/recover-omits-gateway-after-rebuild.md)
- [A gateway's wrong clock hid its deletes from `recover --since`](time/recover-omits-gateway-with-wrong-clock.md)
- [`recover --since` succeeded without the deletes that an older copy of a gateway's `data_dir` lacked](deletes/recover-omits-rolled-back-log.md)
- [`recover --since` succeeded without the deletes of a gateway whose `data_dir` was replaced](deletes/recover-omits-replaced-data-dir.md)
- [`confirm-destroyed` of a gateway without a store also covered each later gateway of that name](deletes/recover-omits-reused-gateway-name.md)
- [A `recover` in progress issued a new ID after the object's takedown had succeeded](deletes/recover-outlasts-takedown.md)
- [`recover --since` stored an object again that its user had deleted before that time](restore/recover-restores-earlier-delete.md)
- [`recover` stored an object twice after a lost response, and printed one ID](deletes/recover-retry-leaves-duplicate.md)
- [Under cluster version 2, `recover --since` stored objects again that users had deleted long before](deletes/recover-revives-earlier-delete-under-version-2.md)
- [`recover` said that the bytes were erased while their holders were starting, or a disk was missing](deletes/recover-says-erased-during-mount.md)
- [`recover --deleted-by` skipped objects whose delete the same token repeated meanwhile](deletes/recover-skips-concurrent-repeat.md)
- [A recovered object was reported as erased while an unrecorded tus chunk had its bytes](deletes/recovered-object-ignores-unknown-chunk.md)
- [A node of the previous release voted on registers after version 3 was committed](gateway/refused-old-node-votes.md)
- [Orderly restarts and full tables forgot live registers](uploads/register-log-drops-live-state.md)
- [After a rollback of the whole cluster a volume ID was issued twice, and old tombstones deleted new objects](gateway/reissued-volume-inherits-tombstones.md)
- [A relay that answered pings but received no data kept its uploads](transport/relay-mtu-stalls-uploads.md)
- [A relay that dropped large packets delayed some uploads beyond 3 s](transport/relay-with-small-mtu-delays-uploads.md)
- [On a link of 10 Mbit/s, the congestion window overshot, and a large upload could get 503](transport/window-exceeds-slow-link.md)
- [A restarted gateway could not read from the other site without that site's directory](directory/remote-read-needs-remote-directory.md)
- [Reads from the other site went to nodes without a gateway, and failed](store/remote-read-picks-store-only-peers.md)
- [Reads from the other site kept two peers that answered with errors](gateway/remote-reads-keep-failing-peers.md)
- [Reads from the other site failed for seconds while two of its nodes were unreachable](gateway/remote-reads-wait-for-silent-peers.md)
- [`compact --wait` failed if `removal_delay` exceeded 30 s](directory/removal-delay-fails-compaction.md)
- [`remove-member` ended the quorum beside two stuck members](directory/remove-member-counts-stuck-members.md)
- [A dead disk from `add-disk` raised an alarm that no command cleared](directory/removed-added-disk-stays.md)
- [A client that resumed from a snapshot of its memory could supersede an object that it had accepted](gateway/resumed-client-supersedes-accepted.md)
- [A removed gateway acknowledged deletes, which `recover --since` omitted](directory/removed-gateway-acknowledges-deletes.md)
- [Reservations during a drain covered both replicas of a volume](store/reservation-ignores-running-job.md)
- [`safe-to-restart` and `drain` approved steps that ended the quorum, the reads or the uploads](operations/restart-check-counts-dead-member.md)
- [`safe-to-restart` approved the only node of a site that had a needle](operations/restart-check-counts-incomplete-replica.md)
- [`safe-to-restart` counted a holder of registers that had just stopped](operations/restart-check-counts-stopped-holder.md)
- [A restart hid an old register log from the leader that could refute it](uploads/restart-hides-old-register-log.md)
- [The restart of any node kept the unsettled duplicates of its whole site](uploads/restart-keeps-duplicates-of-site.md)
- [After a restart, local keys and tus creations waited for the other site](uploads/restart-makes-local-keys-wait-for-other-site.md)
- [`admin restart` outlasted `--timeout` if a child of its program hung](time/restart-timeout-ignored.md)
- [A restarted gateway signed and verified URLs by its own wrong clock](time/restarted-gateway-trusts-its-clock.md)
- [Erasure stayed late for good if the directory members restarted more often than every 72 hours](time/restarts-prolong-clock-gap.md)
- [After both new directories had started too early, every restore failed](restore/restore-cannot-be-repeated.md)
- [After a restore, the collector missed a manifest in a volume of a writer that it had not listed](restore/restore-collects-live-parts.md)
- [After a restore, `erasure-status` said `erased` while the parts of the object were on disk](restore/restore-erasure-ignores-parts.md)
- [A restore failed without a remedy if a gateway had been disabled since the backup](restore/restore-fails-beside-disabled-gateway.md)
- [A restore lost the tombstones of an emptied volume in which an object had been taken down](restore/restore-forgets-emptied-takedown.md)
- [A restore lost the deletes of a volume after 1,024 later volumes of its disks had been emptied](restore/restore-forgets-old-emptied-volumes.md)
- [After a restore, `erasure-status` ignored a removed disk that was newer than the backup](restore/restore-forgets-removed-disk.md)
- [A restore did not tell its operator that a gateway's delete log was incomplete](restore/restore-hides-incomplete-delete-log.md)
- [A restore did not report a delete log that was rolled back, or a corrupt line in that of a skipped gateway](restore/restore-hides-rolled-back-delete-log.md)
- [After a restore, `erasure-status` said `erased` despite a copy, and `recover` published content that was taken down](restore/restore-loses-copy-links.md)
- [A restore kept a takedown but not its mark on the original, so `recover` published the content](restore/restore-loses-takedown-of-original.md)
- [A restore undid the deletes of a gateway that had no store and was not in the backup](restore/restore-omits-diskless-gateway.md)
- [The volumes of stores that registered only after a restore stayed unknown](restore/restore-omits-late-stores.md)
- [After a restore, `admin recover` published an object that had been taken down while its holders were down](restore/restore-permits-recovery-of-takedown.md)
- [A skipped gateway that returned disabled counted as having replayed its logs](time/restore-settles-disabled-gateway.md)
- [The collector deleted the parts of an object whose manifest was on stores that a restore had skipped](restore/restore-skip-collects-live-parts.md)
- [A dead store that a restore had skipped could not be removed, and the audit waited for it without end](restore/restore-skipped-store-blocks-audit.md)
- [A restore undid the acknowledged deletes that no store had saved](restore/restore-undoes-last-delete.md)
- [`put --resumable` was not repeatable with a key or an upload URL](clients/resumable-ignores-key.md)
- [SIGTERM made `put --resumable` delete a complete upload](clients/resumable-interrupt-deletes-upload.md)
- [The checkpoints of a removed gateway failed `recover --since` once a new node took its name](deletes/reused-name-fails-recover.md)
- [A rolled-back site served a deleted object while the other site answered but had no leader](directory/rollback-before-mark-serves-deleted.md)
- [After a rolled-back upgrade, the next upgrade delayed erasure for 72 hours](time/rollback-leaves-stale-elapsed-time.md)
- [After a rolling restart of its members, a site accepted a step of the clocks](time/rolling-restart-accepts-clock-step.md)
- [A corrupt manifest blocked the search for abandoned parts until the next scrub](directory/rotten-manifest-blocks-collector.md)
- [A late attempt of a part failed the completion of its S3 upload](uploads/repeated-part-fails-completion.md)
- [The S3 export copied nothing from a private cluster](clients/s3-export-sends-no-token.md)
- [The S3 import omitted valid keys](clients/s3-import-drops-valid-keys.md)
- [The S3 import guessed a type when a `HEAD` failed](clients/s3-import-guesses-type.md)
- [The S3 import confused the keys of different prefixes](clients/s3-import-mixes-prefixes.md)
- [The S3 import exited with 0 and omitted a whole prefix if a key had the prefix's name](clients/s3-import-takes-prefix-for-file.md)
- [Registers expired early after a rollback to the previous release, and late after the next upgrade](uploads/second-rollback-forgets-registers.md)
- [The cleanup of crashed uploads deleted acknowledged objects](time/settler-deletes-acknowledged-after-site-loss.md)
- [A signed path took a second object after its first was deleted](uploads/signed-path-reused-after-delete.md)
- [Adding or replacing nodes forgot registers](uploads/signed-path-reused-after-nodes-join.md)
- [A repeat by tus to a used signed path got 409 instead of the first ID](uploads/signed-path-tus-repeat.md)
- [A read URL that was signed for ten years was served](gateway/signed-read-url-lifetime.md)
- [With a wrong MTU within its site, a gateway failed every upload and stayed ready](transport/site-mtu-gateway-stays-ready.md)
- [A site that returned from before the upgrade gave keys and signed paths a second object](upgrades/site-rollback-to-version-2-forgets-registers.md)
- [Volumes that a restore or a rollback of both sites had lost stayed unknown for good](restore/skip-store-skips-both-sites.md)
- [A restore ignored the delete logs of some running gateways, and deleted objects returned](restore/skipped-disk-skips-delete-log.md)
- [A skipped gateway blocked `recover` and `takedown` of objects uploaded after the restore](restore/skipped-gateway-blocks-newer-objects.md)
- [The audit and `remove-node` took a store that a restore had skipped for empty](restore/skipped-store-passes-guards.md)
- [After a restore with skipped stores, every gateway of a nearly empty cluster withdrew](restore/skipped-stores-withdraw-all-gateways.md)
- [After congestion, complete uploads waited for unrelated slow clients](uploads/slow-clients-hang-tus.md)
- [One replaced node and one slow node freed a used signed path](uploads/slow-holder-frees-signed-path.md)
- [A round trip of 550 ms failed half of the signed paths](uploads/slow-link-refuses-signed-paths.md)
- [A slow upload outlived the register of its used signed path](uploads/slow-post-outlives-slot.md)
- [A partition among one site's nodes stopped the uploads of the other site's gateways](gateway/split-site-hangs-uploads.md)
- [The spool took 96% of the free space in place of half](gateway/spool-fills-data-dir.md)
- [A stale location's `Retry-After` failed reads](gateway/stale-location-retry-after.md)
- [A stale member of the other site confirmed a rolled-back directory although a current member ran too](directory/stale-member-verifies-rollback.md)
- [After the loss of two holders, a tus upload returned to the third one's earlier state](uploads/stale-tus-state-after-loss.md)
- [A gateway that had just started refused signed uploads and those with a `ttl`](gateway/starting-gateway-refuses-signed-uploads.md)
- [A gateway that had just started answered tus with `clock_unconfirmed`](uploads/starting-gateway-refuses-tus.md)
- [`status` said that five members answer while three had frozen disks](uploads/status-counts-frozen-members.md)
- [`status` said `limited` while every upload failed](uploads/status-limited-while-all-uploads-fail.md)
- [`status` reported no problem while all gateways of one site refused uploads](uploads/status-misses-refusing-site.md)
- [`status` did not show a node whose `data_dir` hung](uploads/status-omits-failing-data-dir.md)
- [`status` did not warn of a directory member's expiring certificate](uploads/status-omits-member-certificates.md)
- [`status` said `safe` while stores that a restore had skipped held the only copies of an object](restore/status-safe-despite-skipped-stores.md)
- [With a site's nodes cut from their directory, `status` said `refused` and `unreadable` while requests succeeded](uploads/status-takes-cut-nodes-for-dead.md)
- [Ten lines of the status and its page were untrue or unreadable](uploads/status-untrue-lines.md)
- [One store's restart failed an upload above 16 MiB after its whole body](store/store-loss-fails-large-upload.md)
- [Plain clip reads took a store to over three times its memory limit](store/store-replies-exceed-memory.md)
- [Three stuck members granted no lease while two healthy ones ran](directory/stuck-majority-grants-no-lease.md)
- [The admin API called a live `ID.jpg` never issued](deletes/takedown-api-rejects-extension.md)
- [`takedown`, `erasure-status` and `recover` stopped at a node without a gateway](deletes/takedown-stops-at-store-node.md)
- [A TLS handshake that timed out with unread input used a core until the process ended](transport/tls-handshake-busy-loop.md)
- [A token stayed valid after a directory replaced its file](operations/token-file-becomes-directory.md)
- [A valid token got 401 while the node's token file gave I/O errors](operations/token-io-error-answers-401.md)
- [Transferred keys left no room for signed paths and tus uploads](uploads/transferred-keys-exclude-signed-and-tus.md)
- [A surplus shard that was kept for its trash kept older deleted bytes beyond `erase_deadline`](deletes/trash-keeps-older-deleted-bytes.md)
- [Each retry of a long last `PATCH` started another copy, and the client never got the ID](uploads/tus-completion-retry-storm.md)
- [tus completions held read memory while they waited for a slow link](uploads/tus-completion-starves-reads.md)
- [A tus client's parallel uploads became permanent objects](uploads/tus-concatenation-leaves-objects.md)
- [A tus request got `100 Continue` before a refusal that needed no body](uploads/tus-continue-before-refusal.md)
- [A crash undid a tus upload's completion](uploads/tus-crash-leaves-dead-upload.md)
- [Bytes that differed from their digest were acknowledged](uploads/tus-crc32c-digest-ignored.md)
- [A tus creation with an empty chunked body got 400](uploads/tus-creation-refuses-empty-chunked.md)
- [A tus request was refused later than 2 s after a link cut](uploads/tus-cut-refused-late.md)
- [A tus upload could not be terminated after its last `PATCH` had failed](uploads/tus-failed-completion-blocks-termination.md)
- [With the manual's options, tus-js-client dropped its upload after one 503](uploads/tus-js-restarts-after-503.md)
- [Metadata that was not UTF-8 made a tus upload answer 503 for good](uploads/tus-non-utf8-metadata.md)
- [Overlapping tus requests left live chunks, also beyond `max_size`](uploads/tus-overlap-leaks-chunk.md)
- [A `PATCH` that stalled before its first byte got 408, after which tus clients give up](uploads/tus-stall-before-body-408.md)
- [A repeated tus termination left the chunks live](uploads/tus-termination-leaks-chunks.md)
- [A gateway with a wrong clock failed every signed read, and stayed ready](gateway/unconfirmed-gateway-stays-ready.md)
- [During a site outage, one mistyped ID made a takedown remove nothing](deletes/unknown-id-blocks-takedown.md)
- [During a cut, reads of IDs with an unknown key kept other reads out of a busy gateway](uploads/unknown-key-reads-hold-cpu-limiter.md)
- [One store that the link did not reach failed the other site's uploads above 16 MiB](store/unreachable-store-fails-large-uploads.md)
- [An idle leader that could not read its tables kept leading](directory/unreadable-leader-keeps-leading.md)
- [A directory rebuild under cluster version 2 counted as the loss of the site's registers](upgrades/upgrade-after-rebuild-declares-registers-lost.md)
- [Under cluster version 2, a whole rack was approved for a restart](upgrades/upgrade-by-rack-fails-requests.md)
- [An upload got 201 after its object had expired](time/upload-outlasts-ttl.md)
- [A site stayed ready for uploads while all nodes of the other had lost each other](gateway/upload-readiness-ignores-isolated-site.md)
- [`/readyz/uploads` stayed 200 while the other site could not place a volume](gateway/upload-readiness-ignores-other-site.md)
- [A gateway that reached no store of its site stayed ready for uploads](gateway/upload-readiness-ignores-own-site.md)
- [An upload that could get no volume waited without a limit](gateway/upload-waits-forever-for-volume.md)
- [An upload waited for minutes on a lost connection](gateway/upload-waits-on-dead-connection.md)
- [An HTTP/1.0 upload without `Content-Length` got 201 for an empty object](store/upload-without-length-stores-nothing.md)
- [`haystore verify` passed a tombstone file with a flipped bit in a frame's length](gateway/verify-misses-tombstone-damage.md)
- [A restore from a backup older than the upgrade forgot its skipped stores](restore/version-2-backup-forgets-skipped-stores.md)
- [Register logs from before the upgrade counted as complete, so a rebuilt directory recorded no loss](upgrades/version-2-copy-counts-as-complete.md)
- [Under cluster version 2, `safe-to-restart` approved a node beside a dead holder of its registers](upgrades/version-2-restart-ignores-dead-holder.md)
- [Under version 2, a gateway that started during a cut held tus requests for 10 s](upgrades/version-2-tus-stalls-during-cut.md)
- [A gateway with a wrong clock accepted expired URLs and refused valid ones for good](time/wrong-clock-accepts-expired-urls.md)
- [At a gateway with a wrong clock, each concurrent repeat left a live duplicate](time/wrong-clock-keeps-duplicates.md)
- [One gateway's wrong clock let a key store its deleted object again](time/wrong-clock-revives-deleted-key.md)
- [One node whose clock was ahead omitted unexpired objects from `admin list` and `admin export`](clients/wrong-clock-shortens-export.md)
- [Wrong clocks erased trash within its retention](time/wrong-clocks-end-trash.md)
- [A late purge of reused data fragments made the parity that arrived later useless](deletes/late-purge-destroys-returning-stripe.md)
- [Without a spool, a paused download kept the segments that it had verified in advance](gateway/preloaded-segments-stay-without-spool.md)
- [The remote copy of an expired key replaced the key's next use](uploads/expired-remote-copy-overrules-reused-key.md)
- [A test of the name table stopped one site before the other's directory had imported](testing/table-test-stops-site-before-import.md)
- [A store served uploaded content as another needle, from a file without a superblock](store/salvage-serves-embedded-record.md)
- [One absent data fragment stopped the search for abandoned parts](deletes/lost-fragment-blocks-collector.md)
- [The nginx cache answered ranges and `If-Modified-Since` of an empty object with 200](balancers/cdn-misanswers-empty-object.md)
- [The documented import and migration failed on keys with `‛`](clients/s3-import-fails-on-quote-character.md)
- [Two pages of the manual omitted the `--only-site` that `confirm-destroyed` needs for a removed node](operations/confirm-destroyed-needs-site.md)
- [HAProxy held image reads for 11 s at a paused gateway](balancers/haproxy-waits-11s-at-paused-gateway.md)
- [HAProxy waited 15 s for a dark gateway of the other site, and then failed the read](balancers/haproxy-waits-for-dark-gateway-of-other-site.md)
- [Deletes failed while a wiped member rejoined a very large directory](directory/member-rejoin-fails-deletes.md)
- [The benchmark of a large directory no longer started](testing/scale-benchmark-gets-no-lease.md)
- [nginx compressed HTML objects, and rclone then wrote unreadable copies](balancers/nginx-inherits-gzip.md)
- [Behind a balancer, an interrupted `put` did not retry after a lost reply](clients/interrupted-put-takes-balancer-503-for-reply.md)
- [An interrupted `put --resumable` received its ID and wrote no row](clients/interrupted-resumable-put-drops-id.md)
- [`PutResumable` stored an empty file twice after a lost response](clients/resumable-empty-upload-stores-twice.md)
- [A tus PATCH at a starting gateway kept the object's erasure `pending` for 13 days](deletes/starting-gateway-delays-tus-erasure.md)
- [`aws s3 cp` and `rclone --metadata` stored `private, no-cache` in their copies](names/s3-copy-stores-default-cache-control.md)
- [The import skipped a prefix with `／`, and exited with 0](clients/s3-import-skips-prefix-with-fullwidth-slash.md)
- [The purge reserve took the space for compaction on a disk that had just filled](store/purge-reserve-takes-compaction-reserve.md)
