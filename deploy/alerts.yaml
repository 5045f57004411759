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
      - alert: HaystoreUploadsRefused
        expr: max by (site) (haystore_directory_accepts_uploads) == 0 or avg by (site) (haystore_gateway_link_down) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Site {{ $labels.site }} refuses uploads or cannot open volumes.
          description: The first line of "haystore status" gives the cause.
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
      - alert: HaystoreReadsSlow
        expr: histogram_quantile(0.99, sum by (site, le) (rate(haystore_gateway_request_duration_seconds_bucket{operation="read"}[1m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Read p99 in site {{ $labels.site }} is {{ $value | humanizeDuration }}.

  - name: haystore-data
    rules:
      - alert: HaystoreVolumesUnreadable
        expr: max by (site) (haystore_directory_short_volumes{redundancy="unreadable"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes of site {{ $labels.site }} can be read only from the other site."
          description: Run "haystore admin audit". Restart nothing in the other site, and wipe no disk.
      - alert: HaystoreNeedlesMissing
        expr: max by (site) (haystore_directory_incomplete_volumes) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes of site {{ $labels.site }} lack objects for which no repair has found a source."
          description: Run "haystore admin audit". Bring back stopped nodes and old disks, and wipe none. If no source is left, run "haystore admin accept-loss".
      - alert: HaystoreVolumesUnconfirmed
        expr: max by (site) (haystore_directory_unconfirmed_volumes) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes of site {{ $labels.site }} may have more objects on a silent node or in an unreadable file."
          description: Start the nodes that "haystore admin audit" names, or remove them if they are lost.
      - alert: HaystoreErasureOverdue
        expr: max by (site) (haystore_directory_oldest_unerased_delete_age_seconds / haystore_directory_erase_deadline_seconds) > 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Deleted objects in site {{ $labels.site }} are about to outlast erase_deadline.
          description: Check "haystore status" for waiting compactions, and for stopped nodes or read-only disks that keep old copies.
      - alert: HaystorePartCollectionBlocked
        expr: max by (site) (haystore_directory_part_collection_blocked_seconds / haystore_directory_erase_deadline_seconds) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Abandoned parts in site {{ $labels.site }} cannot be collected, and may outlast erase_deadline.
          description: The leader's log names the volume, under "not searched for abandoned parts". Start its nodes, or see "Abandoned parts" in docs/background-work.md.
      - alert: HaystoreClocksStepped
        expr: max by (site) (abs(haystore_directory_clock_step_seconds)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Most wall clocks of site {{ $labels.site }} have stepped, so its gateways refuse requests for expiring objects.
          description: Correct the clocks. If they are right, stop all five directory members of the site, and then start them. If the other site is dark, then restart the gateways.
      - alert: HaystoreClocksUnconfirmed
        expr: max by (site) (haystore_directory_clock_gap_seconds) > 0 unless max by (site) (haystore_directory_clock_gap_seconds offset 6h) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.site }} has started with clocks that are {{ $value | humanizeDuration }} later than when it stopped.
          description: If it was stopped for less, correct the clocks within 72 hours, or objects are erased early. Otherwise do nothing; this alert ends after 6 hours.
      - alert: HaystoreRackViolations
        expr: max by (site) (haystore_directory_rack_violations) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: Volumes of site {{ $labels.site }} have had too many copies in one rack for 12 hours.
          description: The other racks may be full. "haystore admin audit" lists the volumes.
      - alert: HaystoreVolumesAtRisk
        expr: max by (site) (haystore_directory_short_volumes{redundancy="at_risk"}) > 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: Volumes of site {{ $labels.site }} have had no spare copy there for an hour.
          description: The last column of "haystore admin audit" says what holds up their repair.
      - alert: HaystoreVolumesDegraded
        expr: max by (site) (haystore_directory_short_volumes{redundancy="degraded"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: Stripes of site {{ $labels.site }} have lacked a fragment for 12 hours.
      - alert: HaystoreDeleteRateHigh
        expr: >-
          sum(rate(haystore_directory_deleted_needles_total[2m]))
          > 100 + 5 * (sum(rate(haystore_directory_deleted_needles_total[1d] offset 10m)) or vector(0))
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} objects a second are being deleted, over five times the usual rate."
          description: The gateways' logs name the token. Revoke it, and see docs/deletes.md before trash_retention ends.
      - alert: HaystoreMassFailure
        expr: max by (site) (haystore_directory_mass_failure) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: So many nodes of site {{ $labels.site }} are failing that repair is paused.
          description: Look for a shared cause, such as power or a switch, before removing any node.
      - alert: HaystoreRegistersFull
        expr: sum by (site) (increase(haystore_register_evictions_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Nodes of site {{ $labels.site }} refuse new idempotency keys, signed paths or tus uploads for lack of memory.
          description: Raise memory_limit or add nodes. See "Where the state is" in docs/uploads.md.
      - alert: HaystoreUnreferencedObjects
        # After a crash, the counter rises before its first scrape.
        expr: haystore_gateway_unreferenced_objects_total > 0 unless haystore_gateway_unreferenced_objects_total == haystore_gateway_unreferenced_objects_total offset 1h
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} has kept objects whose IDs may have reached no client.
          description: Its log names them. See "Bytes that outlive a delete" in docs/guarantees.md.
      - alert: HaystoreCorruptionFound
        expr: increase(haystore_damaged_copies_total[1h]) > 0 or increase(haystore_repairs_in_place_total[1h]) > 0 or increase(haystore_gateway_checksum_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} met bytes that fail their checksum."
          description: They were not served, and repair is automatic. Repeats point to a bad disk, memory module or network card.
      - alert: HaystoreScrubStalled
        expr: increase(haystore_scrub_bytes_total[1d]) == 0 and on (instance) sum by (instance) (haystore_store_disk_copies) > 100
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has verified nothing for a day."
      - alert: HaystoreBacklogGrowing
        expr: >-
          max by (site, purpose) (haystore_directory_waiting_jobs) > 100
          and max by (site, purpose) (haystore_directory_waiting_jobs) >= max by (site, purpose) (haystore_directory_waiting_jobs offset 6h)
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.purpose }} backlog of site {{ $labels.site }} is not shrinking.

  - name: haystore-machines
    rules:
      - alert: HaystoreDirectoryWithoutLeader
        expr: max by (site) (haystore_consensus_is_leader) == 0 or (count by (site) (up{job="haystore"}) unless count by (site) (haystore_consensus_is_leader))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The directory of site {{ $labels.site }} has no leader.
          description: Bring its members back with their disks. Never run "haystore directory bootstrap" for one of them.
      - alert: HaystoreDirectoryMemberMissing
        expr: max by (site) (haystore_consensus_live_voters) < 5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The directory of site {{ $labels.site }} has {{ $value }} of 5 voters.
      - alert: HaystoreDirectoryMemberStuck
        expr: haystore_consensus_stuck == 1
        labels: {severity: critical}
        annotations:
          summary: Directory member {{ $labels.instance }} cannot apply a committed command.
          description: Reads go on. Follow "Restore writes after a command has failed" in docs/operations.md.
      - alert: HaystoreDirectoryLostState
        expr: sum by (site) (increase(haystore_directory_rollbacks_total[1h]) + increase(haystore_directory_repaired_tombstone_sets_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: The directory of site {{ $labels.site }} had lost committed state, and restores it from the other site.
          description: Find the members that returned with old disks, and take a new backup.
      - alert: HaystoreDirectoryDiskFilling
        expr: haystore_consensus_disk_free_bytes < 2 * haystore_consensus_stored_bytes + 4 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Directory member {{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space left.
          description: A member exits when its disk is full, and all five store the same. Delete nothing inside data_dir.
      - alert: HaystoreDirectoryStateDiffers
        expr: haystore_directory_state_comparisons_total{result="different"} > 0
        labels: {severity: critical}
        annotations:
          summary: The state of directory member {{ $labels.member }} differs from that of {{ $labels.instance }}.
          description: docs/upgrades.md says how to replace the member that is in the minority.
      - alert: HaystorePanic
        expr: sum by (site, scope) (increase(haystore_panics_total[1h]) > 0 or (haystore_panics_total unless haystore_panics_total offset 1h))
        labels: {severity: warning}
        annotations:
          summary: A bug has ended requests or jobs of site {{ $labels.site }} in {{ $labels.scope }}.
          description: The logs have the stacks, under "recovered from a panic".
      - alert: HaystoreNodesUnhealthy
        expr: max by (site, health) (haystore_directory_nodes{health!="healthy"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of site {{ $labels.site }} are {{ $labels.health }}."
          description: '"haystore status" shows the evidence.'
      - alert: HaystoreDisksUnhealthy
        expr: max by (site, health) (haystore_directory_unhealthy_disks) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks of site {{ $labels.site }} are {{ $labels.health }}."
          description: '"haystore status" shows the evidence.'
      - alert: HaystoreDiskFailed
        expr: haystore_store_disk_writable == 0 or haystore_store_disk_oldest_pending_seconds > 30 or haystore_store_refused_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use a disk {{ $labels.disk }}."
      - alert: HaystoreStoreWithoutLease
        expr: haystore_store_lease_remaining_seconds <= 0 and on (instance) sum by (instance) (haystore_store_disk_copies) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches neither directory, and serves no reads."
      - alert: HaystoreSiteFilling
        expr: sum by (site) (haystore_store_disk_free_bytes) / sum by (site) (haystore_store_disk_capacity_bytes) < 0.15
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.site }} has {{ $value | humanizePercentage }} of its space free, which repairs need too.
      - alert: HaystoreCertificateExpiring
        expr: min by (site) (haystore_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: An internal certificate of site {{ $labels.site }} expires in {{ $value | humanizeDuration }}.
