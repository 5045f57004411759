# Prometheus alert rules. They expect /metrics of every node and directory member to be scraped in the job
# "haystore", with a target label "site". Only a directory's leader exports the haystore_directory_* gauges about
# its site. "critical" means that clients are affected or that data is close to loss; "warning" can wait for the day.
groups:
  - name: haystore-service
    rules:
      - alert: HaystoreLinkDown
        expr: max by (site) (haystore_directory_link_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Site {{ $labels.site }} gets no answer from the other site's directory.
          description: Deletes and new volumes are refused, and reads go on. Do not bootstrap a directory that is merely unreachable.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/disaster-recovery.md#operate-during-a-long-site-outage
      - alert: HaystoreUploadsRefused
        expr: max by (site) (haystore_directory_accepts_uploads) == 0 or avg by (site) (haystore_gateway_link_down) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Site {{ $labels.site }} refuses uploads or cannot open volumes.
          description: The first line of "haystore status" gives the cause.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#requests-fail
      - alert: HaystoreRequestsFailing
        expr: >-
          sum by (site, operation) (rate(haystore_gateway_requests_total{operation!="other", status="503"}[1m]))
          / sum by (site, operation) (rate(haystore_gateway_requests_total{operation!="other"}[1m])) > 0.01
          and sum by (site, operation) (irate(haystore_gateway_requests_total{status="503"}[1m])) > 0
        # irate ends the condition with the outage, so that the first page never comes after it.
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.operation }} requests in site {{ $labels.site }} get 503."
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#requests-fail
      - alert: HaystoreGatewayFailing
        expr: >-
          sum by (site, instance, operation) (rate(haystore_gateway_requests_total{operation!="other", status="503"}[1m]))
          / sum by (site, instance, operation) (rate(haystore_gateway_requests_total[1m])) > 0.05
          and sum by (site, instance, operation) (irate(haystore_gateway_requests_total{status="503"}[1m])) > 0
          or haystore_gateway_withdrawn == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails requests, or has withdrawn from its load balancer."
          description: Its log names the peers and disks of the failed requests, and /readyz gives the cause of a withdrawal.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#requests-fail
      - alert: HaystoreReadsSlow
        expr: histogram_quantile(0.99, sum by (site, le) (rate(haystore_gateway_request_duration_seconds_bucket{operation="read"}[1m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Read p99 in site {{ $labels.site }} is {{ $value | humanizeDuration }}.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#reads-are-slow

  - name: haystore-data
    rules:
      - alert: HaystoreVolumesUnreadable
        expr: max by (site) (haystore_directory_short_volumes{redundancy="unreadable"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes of site {{ $labels.site }} can be read only from the other site."
          description: Run "haystore admin audit". Restart nothing in the other site, and wipe no disk.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#volumes-lack-redundancy
      - alert: HaystoreNeedlesMissing
        expr: max by (site) (haystore_directory_incomplete_volumes) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes of site {{ $labels.site }} lack objects for which no repair has found a source."
          description: Run "haystore admin audit". Bring back stopped nodes and old disks, and wipe none. If no source is left, run "haystore admin accept-loss".
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#volumes-lack-redundancy
      - alert: HaystoreVolumesUnconfirmed
        expr: max by (site) (haystore_directory_unconfirmed_volumes) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes of site {{ $labels.site }} may have more objects on a silent node or in an unreadable file."
          description: Start the nodes that "haystore admin audit" names, or remove them if they are lost.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#volumes-lack-redundancy
      - alert: HaystoreErasureOverdue
        expr: max by (site) (haystore_directory_oldest_unerased_delete_age_seconds / haystore_directory_erase_deadline_seconds) > 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Deleted objects in site {{ $labels.site }} are about to outlast erase_deadline.
          description: Check "haystore status" for waiting compactions, and for stopped nodes or read-only disks that keep old copies.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#background-work-is-late
      - alert: HaystoreDeleteHistoryUnarchived
        expr: max by (site) (haystore_directory_unarchived_history_bytes / haystore_directory_delete_history_size_bytes) > 1.25
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The delete history of site {{ $labels.site }} grows on the directory members' disks.
          description: Its archives are uploads with an expiry, so they need space and a confirmed time. The leader's log has the error.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/deletes.md#the-delete-history-and-the-delete-log
      - alert: HaystorePartCollectionBlocked
        expr: max by (site) (haystore_directory_part_collection_blocked_seconds / haystore_directory_erase_deadline_seconds) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Abandoned parts in site {{ $labels.site }} cannot be collected, and may outlast erase_deadline.
          description: The leader's log names the volume, under "not searched for abandoned parts". Start its nodes, or see "Abandoned parts" in docs/design/background-work.md.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/design/background-work.md#abandoned-parts
      - alert: HaystoreClocksStepped
        expr: max by (site) (abs(haystore_directory_clock_step_seconds)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Most wall clocks of site {{ $labels.site }} have stepped, so its gateways refuse requests for expiring objects.
          description: Correct the clocks. If they are right, run "haystore admin confirm-time".
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/use/expiry.md#clocks
      - alert: HaystoreClocksUnconfirmed
        expr: max by (site) (haystore_directory_clock_gap_seconds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.site }} has started with clocks that are {{ $value | humanizeDuration }} later than when it stopped.
          description: Expiry and erasure are that late. Check the clocks with "haystore admin confirm-time --dry-run", and then run "haystore admin confirm-time".
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/use/expiry.md#clocks
      - alert: HaystoreRackViolations
        expr: max by (site) (haystore_directory_rack_violations) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: Volumes of site {{ $labels.site }} have had too many copies in one rack for 12 hours.
          description: The other racks may be full. "haystore admin audit" lists the volumes.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#volumes-lack-redundancy
      - alert: HaystoreVolumesAtRisk
        expr: max by (site) (haystore_directory_short_volumes{redundancy="at_risk"}) > 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: Volumes of site {{ $labels.site }} have had no spare copy there for an hour.
          description: The last column of "haystore admin audit" says what holds up their repair.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#volumes-lack-redundancy
      - alert: HaystoreVolumesDegraded
        expr: max by (site) (haystore_directory_short_volumes{redundancy="degraded"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: Stripes of site {{ $labels.site }} have lacked a fragment for 12 hours.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#volumes-lack-redundancy
      - alert: HaystoreDeleteRateHigh
        expr: >-
          sum(rate(haystore_directory_deleted_needles_total[2m]))
          > 100 + 5 * (sum(rate(haystore_directory_deleted_needles_total[1d] offset 10m)) or vector(0))
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} objects a second are being deleted, over five times the usual rate."
          description: The gateways' logs name the token. Revoke it, and see docs/operate/deletes.md before trash_retention ends.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/deletes.md#undo-mistaken-deletes
      - alert: HaystoreMassFailure
        expr: max by (site) (haystore_directory_mass_failure) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: So many nodes of site {{ $labels.site }} are failing that repair is paused.
          description: Look for a shared cause, such as power or a switch, before removing any node.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-node-or-disk-is-unhealthy
      - alert: HaystoreRegistersFull
        expr: sum by (site) (increase(haystore_register_evictions_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Nodes of site {{ $labels.site }} refuse new idempotency keys, signed paths or tus uploads for lack of memory.
          description: Raise memory_limit or add nodes. See "Where the state is" in docs/use/uploads.md.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/use/uploads.md#where-the-state-is
      - alert: HaystoreUnreferencedObjects
        # After a crash, the counter rises before its first scrape.
        expr: haystore_gateway_unreferenced_objects_total > 0 unless haystore_gateway_unreferenced_objects_total == last_over_time(haystore_gateway_unreferenced_objects_total[1h] offset 1h)
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} has kept objects whose IDs may have reached no client.
          description: Its log names them. See "Bytes that outlive a delete" in docs/use/guarantees.md.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/use/guarantees.md#bytes-that-outlive-a-delete
      - alert: HaystoreCorruptionFound
        expr: increase(haystore_damaged_copies_total[1h]) > 0 or increase(haystore_repairs_in_place_total[1h]) > 0 or increase(haystore_gateway_checksum_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} met bytes that fail their checksum."
          description: They were not served, and repair is automatic. Repeats point to a bad disk, memory module or network card.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-node-or-disk-is-unhealthy
      - alert: HaystoreScrubStalled
        expr: >-
          increase(haystore_scrub_bytes_total[1d]) == 0 and on (instance) sum by (instance) (haystore_store_disk_copies) > 100
          unless on (instance) max_over_time(haystore_scrub_due_disks[1d]) == 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has verified nothing for a day."
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#background-work-is-late
      # The queue of widenings has a limit, and stays at it for weeks while the old volumes of a site are rewritten.
      - alert: HaystoreBacklogGrowing
        expr: >-
          max by (site, purpose) (haystore_directory_waiting_jobs{purpose!="widen"}) > 100
          and max by (site, purpose) (haystore_directory_waiting_jobs) >= max by (site, purpose) (haystore_directory_waiting_jobs offset 6h)
          unless on (site) haystore_directory_jobs_yielding == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.purpose }} backlog of site {{ $labels.site }} is not shrinking.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#background-work-is-late

  - name: haystore-machines
    rules:
      - alert: HaystoreDirectoryWithoutLeader
        expr: max by (site) (haystore_consensus_is_leader) == 0 or (count by (site) (up{job="haystore"}) unless count by (site) (haystore_consensus_is_leader))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The directory of site {{ $labels.site }} has no leader.
          description: Bring its members back with their disks. Never run "haystore directory bootstrap" for one of them.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-directory-lacks-members
      - alert: HaystoreDirectoryMemberMissing
        expr: max by (site) (haystore_consensus_live_voters) < 5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The directory of site {{ $labels.site }} has {{ $value }} of 5 voters.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-directory-lacks-members
      - alert: HaystoreDirectoryMemberStuck
        expr: haystore_consensus_stuck == 1
        labels: {severity: critical}
        annotations:
          summary: Directory member {{ $labels.instance }} cannot apply a committed command.
          description: Reads go on. Follow "Restore writes after a command has failed" in docs/operate/disaster-recovery.md.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/disaster-recovery.md#restore-writes-after-a-command-has-failed
      - alert: HaystoreDisksUnconfirmed
        expr: max by (site) (haystore_directory_disks_unconfirmed) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Site {{ $labels.site }} has restarted without reaching the other site, and serves no reads.
          description: Restore the link, or if its disks are current and it has not been replaced, run "haystore admin confirm-disks --only-site {{ $labels.site }}".
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/disaster-recovery.md#confirm-the-disks-after-an-isolated-restart
      - alert: HaystoreDirectoryLostState
        expr: sum by (site) (increase(haystore_directory_rollbacks_total[1h]) + increase(haystore_directory_repaired_tombstone_sets_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: The directory of site {{ $labels.site }} had lost committed state, and restores it from the other site.
          description: Find the members that returned with old disks, and take a new backup.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/design/directory.md#rollbacks
      - alert: HaystoreDirectoryDiskFilling
        expr: haystore_consensus_disk_free_bytes < 2 * haystore_consensus_stored_bytes + 4 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Directory member {{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space left.
          description: A member exits when its disk is full, and all five store the same. Delete nothing inside data_dir.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/design/consensus.md#when-a-members-disk-is-full
      - alert: HaystoreNameTableFilling
        expr: haystore_table_stored_bytes > 0.8 * haystore_table_max_bytes and haystore_table_rows > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The name table of {{ $labels.instance }} takes {{ $value | humanize1024 }}B, over 80% of its limit.
          description: At the limit, both sites refuse new names. Raise table.max_size, or enlarge the disk of data_dir.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#the-name-table-is-full-or-unavailable
      - alert: HaystoreNameTableUnavailable
        # A table that has stopped reports no rows.
        expr: haystore_table_unavailable == 1 and on () max(max_over_time(haystore_table_rows[15d])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Member {{ $labels.instance }} cannot read or write names.
          description: Run "haystore status", and read the lines of its log that have group=table.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#the-name-table-is-full-or-unavailable
      - alert: HaystoreNameRangesDegraded
        expr: haystore_directory_degraded_table_ranges > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} ranges of the name table in site {{ $labels.site }} lack a replica.'
          description: A replica is replaced after repair_grace, if a process has room for it. Run "haystore status".
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#the-name-table-is-full-or-unavailable
      - alert: HaystoreNamesLost
        expr: max(haystore_table_names_lost) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The name table may lack acknowledged writes, and answers 503.
          description: Bring back a current directory, or run "haystore admin accept-name-loss".
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/disaster-recovery.md#accept-a-loss-of-names
      - alert: HaystoreDirectoryStateDiffers
        expr: haystore_directory_state_comparisons_total{result="different"} > 0
        labels: {severity: critical}
        annotations:
          summary: The state of directory member {{ $labels.member }} differs from that of {{ $labels.instance }}.
          description: docs/operate/upgrades.md says how to replace the member that is in the minority.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/upgrades.md#a-members-state-differs
      - alert: HaystorePanic
        expr: sum by (site, scope) (increase(haystore_panics_total[1h]) > 0 or (haystore_panics_total > 0 unless last_over_time(haystore_panics_total[1h] offset 1h)))
        labels: {severity: warning}
        annotations:
          summary: A bug has ended requests or jobs of site {{ $labels.site }} in {{ $labels.scope }}.
          description: The logs have the stacks, under "recovered from a panic".
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-process-has-panicked
      - alert: HaystoreProcessRestarting
        expr: resets(haystore_uptime_seconds[1h]) >= 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted at least {{ $value }} times in an hour."
          description: Its log and the kernel's show why it exits.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-process-keeps-restarting
      - alert: HaystoreNodesUnhealthy
        # A node that fails repeatedly alternates between the states.
        expr: sum by (site) (max by (site, health) (haystore_directory_nodes{health!="healthy"})) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of site {{ $labels.site }} are unhealthy."
          description: '"haystore status" shows the evidence.'
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-node-or-disk-is-unhealthy
      - alert: HaystoreDisksUnhealthy
        expr: sum by (site) (max by (site, health) (haystore_directory_unhealthy_disks)) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks of site {{ $labels.site }} are unhealthy."
          description: '"haystore status" shows the evidence.'
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-node-or-disk-is-unhealthy
      - alert: HaystoreDiskFailed
        expr: haystore_store_disk_writable == 0 or haystore_store_disk_oldest_pending_seconds > 30 or haystore_store_refused_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use a disk {{ $labels.disk }}."
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-node-or-disk-is-unhealthy
      - alert: HaystoreStoreWithoutLease
        expr: haystore_store_lease_remaining_seconds <= 0 and on (instance) sum by (instance) (haystore_store_disk_copies) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches neither directory, and serves no reads."
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-node-or-disk-is-unhealthy
      - alert: HaystoreSiteFilling
        expr: max by (site) (haystore_directory_used_share) > 0.9
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.site }} is {{ $value | humanizePercentage }} full. Most repairs stop at 95%, and uploads at 99%.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#space-is-short
      - alert: HaystoreSiteFullSoon
        expr: min by (site) (haystore_directory_resync_time_until_full_seconds) < 14 * 86400
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: Site {{ $labels.site }} is full in {{ $value | humanizeDuration }}, and both sites then refuse uploads. Add nodes.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/resync.md#progress
      - alert: HaystoreJobsWaitForSpace
        expr: max by (site, purpose) (haystore_directory_jobs_waiting_for_space) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.purpose }} jobs of site {{ $labels.site }} wait for space. Add nodes or disks."
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#space-is-short
      - alert: HaystoreCertificateExpiring
        expr: min by (site) (haystore_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: An internal certificate of site {{ $labels.site }} expires in {{ $value | humanizeDuration }}.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-certificate-expires
      - alert: HaystorePublicCertificateExpiring
        expr: min by (site) (haystore_gateway_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: An HTTPS certificate of site {{ $labels.site }} expires in {{ $value | humanizeDuration }}.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/alerts.md#a-certificate-expires
      - alert: HaystoreBackupOverdue
        # A backup of either site suffices.
        expr: time() - max(haystore_directory_backup_timestamp_seconds) > 25 * 3600 and max(haystore_directory_cluster_version) >= 4
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Neither directory has a complete backup from the last 26 hours.
          runbook_url: https://github.com/mipic/haystore/blob/main/docs/operate/disaster-recovery.md#back-up-and-restore
