# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a loss of names raises an alert although the table is empty
    interval: 1m
    input_series:
      - {series: haystore_table_rows, values: 0x10}
      - {series: haystore_table_names_lost, values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"HaystoreName.*"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HaystoreNamesLost"}', value: 1}]
  - name: the name table raises alerts at 80% of its limit, and while a rebuilt site has no names
    interval: 1m
    input_series:
      - {series: 'haystore_table_rows{instance="filling"}', values: 9x10}
      - {series: 'haystore_table_stored_bytes{instance="filling"}', values: 81x10}
      - {series: 'haystore_table_max_bytes{instance="filling"}', values: 100x10}
      - {series: 'haystore_table_unavailable{instance="filling"}', values: 0x10}
      - {series: 'haystore_table_rows{instance="rebuilt"}', values: 0x10}
      - {series: 'haystore_table_unavailable{instance="rebuilt"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"HaystoreNameTable.*"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="HaystoreNameTableFilling",instance="filling"}', value: 1}
          - {labels: '{alertname="HaystoreNameTableUnavailable",instance="rebuilt"}', value: 1}
  - name: one failing gateway of 1,500 is reported
    interval: 15s
    input_series:
      - {series: 'haystore_gateway_requests_total{site="a",instance="others",operation="read",status="200"}', values: 0+1499000x40}
      - {series: 'haystore_gateway_requests_total{site="a",instance="one",operation="read",status="503"}', values: 0+1000x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HaystoreGatewayFailing",instance="one"}', value: 1}]
  - name: space raises alerts only above the planned 90%, or while jobs wait for it
    interval: 1m
    input_series:
      - {series: 'haystore_directory_used_share{site="a"}', values: 0.89x70}
      - {series: 'haystore_directory_used_share{site="b"}', values: 0.95x70}
      - {series: 'haystore_directory_jobs_waiting_for_space{site="a",purpose="repair"}', values: 0x70}
      - {series: 'haystore_directory_jobs_waiting_for_space{site="b",purpose="repair"}', values: 24x70}
      - {series: 'haystore_directory_resync_time_until_full_seconds{site="a"}', values: 1800000x70}
      - {series: 'haystore_directory_resync_time_until_full_seconds{site="b"}', values: 900000x70}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing",alertname=~".*(Filling|FullSoon|Space)"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="HaystoreSiteFilling",site="b"}', value: 1}
          - {labels: '{alertname="HaystoreSiteFullSoon",site="b"}', value: 1}
          - {labels: '{alertname="HaystoreJobsWaitForSpace",site="b"}', value: 1}
  - name: an outage of 45 s pages nobody after its end
    interval: 15s
    input_series:
      - {series: 'haystore_gateway_requests_total{site="a",instance="one",operation="read",status="200"}', values: 0+1000x80}
      - {series: 'haystore_gateway_requests_total{site="a",instance="one",operation="read",status="503"}', values: 0+100000x3 300000x76}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}
  - name: a gateway that fails for 105 s, and reads that are slow for 12 minutes, raise no alert afterwards
    interval: 15s
    input_series:
      - {series: 'haystore_gateway_requests_total{site="a",instance="others",operation="read",status="200"}', values: 0+1499000x80}
      - {series: 'haystore_gateway_requests_total{site="a",instance="one",operation="read",status="503"}', values: 0+1000x7 7000x72}
      - {series: 'haystore_gateway_request_duration_seconds_bucket{site="a",operation="read",le="0.1"}', values: 0x48 1000+1000x31}
      - {series: 'haystore_gateway_request_duration_seconds_bucket{site="a",operation="read",le="1"}', values: 0+1000x80}
      - {series: 'haystore_gateway_request_duration_seconds_bucket{site="a",operation="read",le="+Inf"}', values: 0+1000x80}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}
  - name: a search for abandoned parts that stays blocked is reported
    interval: 1m
    input_series:
      - {series: 'haystore_directory_erase_deadline_seconds{site="a"}', values: 2592000x20}
      - {series: 'haystore_directory_erase_deadline_seconds{site="b"}', values: 2592000x20}
      - {series: 'haystore_directory_part_collection_blocked_seconds{site="a"}', values: 172800+60x20}
      - {series: 'haystore_directory_part_collection_blocked_seconds{site="b"}', values: 86400+60x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="HaystorePartCollectionBlocked",site="a"}', value: 1}]
  - name: a full register table is reported
    interval: 1m
    input_series:
      - {series: 'haystore_register_evictions_total{site="a"}', values: 0+1x20}
      - {series: 'haystore_register_evictions_total{site="b"}', values: 7x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="HaystoreRegistersFull",site="a"}', value: 1}]
  - name: a kept object is reported for an hour, even if it precedes the first scrape
    interval: 1m
    input_series:
      - {series: 'haystore_gateway_unreferenced_objects_total{site="a"}', values: _x60 1x20}
      - {series: 'haystore_gateway_unreferenced_objects_total{site="b"}', values: 7x80}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="HaystoreUnreferencedObjects",site="a"}', value: 1}]
  - name: a hung disk and a slow one are reported, and a busy one is not
    interval: 1m
    input_series:
      - {series: 'haystore_store_disk_oldest_pending_seconds{site="a",instance="one",disk="/hung"}', values: 0+60x40}
      - {series: 'haystore_store_disk_oldest_pending_seconds{site="a",instance="one",disk="/busy"}', values: 2x40}
      - {series: 'haystore_directory_unhealthy_disks{site="a",health="suspect"}', values: 0x40}
      - {series: 'haystore_directory_unhealthy_disks{site="b",health="suspect"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, site, disk) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="HaystoreDiskFailed",site="a",disk="/hung"}', value: 1}
          - {labels: '{alertname="HaystoreDisksUnhealthy",site="b"}', value: 1}
  - name: a step of a site's clocks is reported
    interval: 1m
    input_series:
      - {series: 'haystore_directory_clock_step_seconds{site="a"}', values: -7200x5}
      - {series: 'haystore_directory_clock_step_seconds{site="b"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HaystoreClocksStepped",site="a"}', value: 1}]
  - name: a gap in a site's time is reported until it is closed
    interval: 1m
    input_series:
      - {series: 'haystore_directory_clock_gap_seconds{site="a"}', values: 7200x400 0x9}
      - {series: 'haystore_directory_clock_gap_seconds{site="b"}', values: 0x400}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="HaystoreClocksUnconfirmed",site="a"}', value: 1}]
      - expr: count(ALERTS{alertname="HaystoreClocksUnconfirmed"})
        eval_time: 370m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: ALERTS{alertname="HaystoreClocksUnconfirmed"}
        eval_time: 405m
        exp_samples: []
  - name: corruption that a scrub repairs is reported
    interval: 1m
    input_series:
      - {series: 'haystore_repairs_in_place_total{site="a",part="needle"}', values: 0 0 5 5}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HaystoreCorruptionFound",site="a"}', value: 1}]
  - name: unconfirmed disks are reported, unless a witness answers soon
    interval: 15s
    input_series:
      - {series: 'haystore_directory_disks_unconfirmed{site="a"}', values: 1x8}
      - {series: 'haystore_directory_disks_unconfirmed{site="b"}', values: 0 0 0 0 1 0x3}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="HaystoreDisksUnconfirmed",site="a"}', value: 1}]
  - name: the HTTPS certificate raises an alert 14 days before it expires
    interval: 1m
    input_series:
      - {series: 'haystore_gateway_certificate_expiry_timestamp_seconds{site="a"}', values: 1200000x5}
      - {series: 'haystore_gateway_certificate_expiry_timestamp_seconds{site="b"}', values: 1300000x5}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="HaystorePublicCertificateExpiring",site="a"}', value: 1}]
  - name: a backup is overdue 26 hours after the last one of either site
    interval: 4m
    input_series:
      - {series: 'haystore_directory_backup_timestamp_seconds{site="a"}', values: 0x420}
      - {series: 'haystore_directory_backup_timestamp_seconds{site="b"}', values: 3600x420}
      - {series: haystore_directory_cluster_version, values: 4x420}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 26h50m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 27h10m
        exp_samples: [{labels: '{alertname="HaystoreBackupOverdue"}', value: 1}]
  - name: a node and a disk that alternate between unhealthy states are reported, and restarts are not
    interval: 5m
    input_series:
      - {series: 'haystore_directory_nodes{site="a",health="suspect"}', values: 1 0 1 0 1 0 1 0}
      - {series: 'haystore_directory_nodes{site="a",health="probation"}', values: 0 1 0 1 0 1 0 1}
      - {series: 'haystore_directory_unhealthy_disks{site="a",health="down"}', values: 1 0 1 0 1 0 1 0}
      - {series: 'haystore_directory_unhealthy_disks{site="a",health="probation"}', values: 0 1 0 1 0 1 0 1}
      - {series: 'haystore_directory_nodes{site="b",health="suspect"}', values: 1 0 0 1 0 0 1 0}
      - {series: 'haystore_directory_nodes{site="b",health="probation"}', values: 0 1 0 0 1 0 0 1}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="HaystoreNodesUnhealthy",site="a"}', value: 1}
          - {labels: '{alertname="HaystoreDisksUnhealthy",site="a"}', value: 1}
  - name: a panic is reported even before the first scrape, and a new process or a missed scrape is not
    interval: 1m
    input_series:
      - {series: 'haystore_panics_total{site="a",instance="new",scope="job"}', values: _x60 1x20}
      - {series: 'haystore_panics_total{site="a",instance="old",scope="rpc"}', values: 0x60 1x20}
      - {series: 'haystore_panics_total{site="b",instance="new",scope="job"}', values: _x60 0x20}
      - {series: 'haystore_panics_total{site="b",instance="rebooted",scope="job"}', values: 0x5 stale _x9 0x64}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="HaystorePanic",site="a"}', value: 2}]
  - name: a crash loop is reported, and an upgrade with a rollback and a second upgrade is not
    interval: 1m
    input_series:
      - {series: 'haystore_uptime_seconds{site="a",instance="fast"}', values: 1 5 3 6 2 4 1 5 3 6 2}
      - {series: 'haystore_uptime_seconds{site="a",instance="slow"}', values: 30+60x9 30+60x9 30+60x9 30+60x9 30+60x9 30+60x9}
      - {series: 'haystore_uptime_seconds{site="a",instance="upgraded"}', values: 9000+60x9 stale 30+60x9 stale 30+60x9 stale 30+60x29}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="HaystoreProcessRestarting",instance="fast"}', value: 1}
          - {labels: '{alertname="HaystoreProcessRestarting",instance="slow"}', value: 1}
  - name: a scrub that stalls is reported, and a new node on which no shard is due is not
    interval: 4m
    input_series:
      - {series: 'haystore_scrub_bytes_total{instance="stalled"}', values: 7x380}
      - {series: 'haystore_store_disk_copies{instance="stalled"}', values: 200x380}
      - {series: 'haystore_scrub_due_disks{instance="stalled"}', values: 1x380}
      - {series: 'haystore_scrub_bytes_total{instance="new"}', values: 0x380}
      - {series: 'haystore_store_disk_copies{instance="new"}', values: 200x380}
      - {series: 'haystore_scrub_due_disks{instance="new"}', values: 0x380}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: '{alertname="HaystoreScrubStalled",instance="stalled"}', value: 1}]
  - name: the name table is reported while all its members have stopped
    interval: 1m
    input_series:
      - {series: 'haystore_table_rows{instance="one"}', values: 9x2 0x8}
      - {series: 'haystore_table_unavailable{instance="one"}', values: 0x2 1x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="HaystoreNameTableUnavailable"}', value: 1}]
  - name: an outage raises each of its alerts within 20 minutes
    interval: 1m
    input_series:
      - {series: 'haystore_directory_link_up{site="a"}', values: 0x20}
      - {series: 'haystore_directory_accepts_uploads{site="a"}', values: 0x20}
      - {series: 'haystore_directory_mass_failure{site="a"}', values: 1x20}
      - {series: 'haystore_directory_short_volumes{site="a",redundancy="unreadable"}', values: 1x20}
      - {series: 'haystore_directory_incomplete_volumes{site="a"}', values: 1x20}
      - {series: 'haystore_directory_oldest_unerased_delete_age_seconds{site="a"}', values: 96x20}
      - {series: 'haystore_directory_erase_deadline_seconds{site="a"}', values: 100x20}
      - {series: 'haystore_directory_rollbacks_total{site="a"}', values: 0x9 1x10}
      - {series: 'haystore_directory_repaired_tombstone_sets_total{site="a"}', values: 0x20}
      - {series: 'haystore_directory_state_comparisons_total{site="a",result="different"}', values: 1x20}
      - {series: 'haystore_directory_degraded_table_ranges{site="a"}', values: 1x20}
      - {series: 'haystore_consensus_is_leader{site="a"}', values: 0x20}
      - {series: 'haystore_consensus_live_voters{site="a"}', values: 2x20}
      - {series: 'haystore_consensus_stuck{site="a"}', values: 1x20}
      - {series: 'haystore_consensus_disk_free_bytes{site="a"}', values: 1000x20}
      - {series: 'haystore_consensus_stored_bytes{site="a"}', values: 1000x20}
      - {series: 'haystore_store_lease_remaining_seconds{site="a",instance="one"}', values: 0x20}
      - {series: 'haystore_store_disk_copies{site="a",instance="one"}', values: 5x20}
      - {series: 'haystore_certificate_expiry_timestamp_seconds{site="a"}', values: 86400x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HaystoreLinkDown"}', value: 1}
          - {labels: '{alertname="HaystoreUploadsRefused"}', value: 1}
          - {labels: '{alertname="HaystoreMassFailure"}', value: 1}
          - {labels: '{alertname="HaystoreVolumesUnreadable"}', value: 1}
          - {labels: '{alertname="HaystoreNeedlesMissing"}', value: 1}
          - {labels: '{alertname="HaystoreErasureOverdue"}', value: 1}
          - {labels: '{alertname="HaystoreDirectoryLostState"}', value: 1}
          - {labels: '{alertname="HaystoreDirectoryStateDiffers"}', value: 1}
          - {labels: '{alertname="HaystoreNameRangesDegraded"}', value: 1}
          - {labels: '{alertname="HaystoreDirectoryWithoutLeader"}', value: 1}
          - {labels: '{alertname="HaystoreDirectoryMemberMissing"}', value: 1}
          - {labels: '{alertname="HaystoreDirectoryMemberStuck"}', value: 1}
          - {labels: '{alertname="HaystoreDirectoryDiskFilling"}', value: 1}
          - {labels: '{alertname="HaystoreStoreWithoutLease"}', value: 1}
          - {labels: '{alertname="HaystoreCertificateExpiring"}', value: 1}
  - name: failing requests, slow reads and a mass delete are reported
    interval: 15s
    input_series:
      - {series: 'haystore_gateway_requests_total{site="a",instance="one",operation="read",status="200"}', values: 0+980x80}
      - {series: 'haystore_gateway_requests_total{site="a",instance="one",operation="read",status="503"}', values: 0+20x80}
      - {series: 'haystore_gateway_request_duration_seconds_bucket{site="a",operation="read",le="0.1"}', values: 0x80}
      - {series: 'haystore_gateway_request_duration_seconds_bucket{site="a",operation="read",le="1"}', values: 0+1000x80}
      - {series: 'haystore_gateway_request_duration_seconds_bucket{site="a",operation="read",le="+Inf"}', values: 0+1000x80}
      - {series: 'haystore_directory_deleted_needles_total{site="a"}', values: 0x60 0+15000x19}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="HaystoreRequestsFailing"}', value: 1}
          - {labels: '{alertname="HaystoreReadsSlow"}', value: 1}
          - {labels: '{alertname="HaystoreDeleteRateHigh"}', value: 1}
  - name: work that stays undone for 13 hours is reported
    interval: 4m
    input_series:
      - {series: 'haystore_directory_unconfirmed_volumes{site="a"}', values: 1x200}
      - {series: 'haystore_directory_rack_violations{site="a"}', values: 1x200}
      - {series: 'haystore_directory_short_volumes{site="a",redundancy="at_risk"}', values: 1x200}
      - {series: 'haystore_directory_short_volumes{site="a",redundancy="degraded"}', values: 1x200}
      - {series: 'haystore_directory_waiting_jobs{site="a",purpose="convert"}', values: 200x200}
      - {series: 'haystore_directory_unarchived_history_bytes{site="a"}', values: 200x200}
      - {series: 'haystore_directory_delete_history_size_bytes{site="a"}', values: 100x200}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13h
        exp_samples:
          - {labels: '{alertname="HaystoreVolumesUnconfirmed"}', value: 1}
          - {labels: '{alertname="HaystoreRackViolations"}', value: 1}
          - {labels: '{alertname="HaystoreDeleteHistoryUnarchived"}', value: 1}
          - {labels: '{alertname="HaystoreVolumesAtRisk"}', value: 1}
          - {labels: '{alertname="HaystoreVolumesDegraded"}', value: 1}
          - {labels: '{alertname="HaystoreBacklogGrowing"}', value: 1}
  - name: a full queue of widenings raises no alert
    interval: 4m
    input_series:
      - {series: 'haystore_directory_waiting_jobs{site="a",purpose="widen"}', values: 20000x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 13h, exp_samples: []}
  - name: a restart, missed scrapes and a new node raise no alert
    interval: 1m
    input_series:
      - {series: 'haystore_directory_link_up{site="a"}', values: 1x69 stale _x4 1x74}
      - {series: 'haystore_directory_accepts_uploads{site="a"}', values: 1x69 stale _x4 1x74}
      - {series: 'haystore_directory_mass_failure{site="a"}', values: 0x69 stale _x4 0x74}
      - {series: 'haystore_directory_incomplete_volumes{site="a"}', values: 0x69 stale _x4 0x74}
      - {series: 'haystore_directory_short_volumes{site="a",redundancy="at_risk"}', values: 0x69 9x9 0x69}
      - {series: 'haystore_directory_short_volumes{site="a",redundancy="degraded"}', values: 0x69 9x9 0x69}
      - {series: 'haystore_directory_unconfirmed_volumes{site="a"}', values: 0x69 9x9 0x69}
      - {series: 'haystore_directory_rack_violations{site="a"}', values: 0x69 9x29 0x49}
      - {series: 'haystore_directory_nodes{site="a",health="down"}', values: 0x69 1x9 0x69}
      - {series: 'haystore_directory_waiting_jobs{site="a",purpose="convert"}', values: 0x69 200x29 0x49}
      - {series: 'haystore_directory_deleted_needles_total{site="a"}', values: 0+600x69 stale _x4 0+600x74}
      - {series: 'haystore_directory_oldest_unerased_delete_age_seconds{site="a"}', values: 90x69 stale _x4 90x74}
      - {series: 'haystore_directory_erase_deadline_seconds{site="a"}', values: 100x69 stale _x4 100x74}
      - {series: 'haystore_directory_rollbacks_total{site="a"}', values: 0x69 stale _x4 0x74}
      - {series: 'haystore_directory_repaired_tombstone_sets_total{site="a"}', values: 0x69 stale _x4 0x74}
      - {series: 'haystore_directory_state_comparisons_total{site="a",result="equal"}', values: 7x69 stale _x4 7x74}
      - {series: 'haystore_consensus_is_leader{site="a"}', values: 1x150}
      - {series: 'haystore_consensus_live_voters{site="a"}', values: 5x69 4x9 5x69}
      - {series: 'haystore_consensus_stuck{site="a"}', values: 0x69 stale _x4 0x74}
      - {series: 'haystore_consensus_disk_free_bytes{site="a"}', values: 10000000000x69 stale _x4 10000000000x74}
      - {series: 'haystore_consensus_stored_bytes{site="a"}', values: 1000x69 stale _x4 1000x74}
      - {series: 'haystore_certificate_expiry_timestamp_seconds{site="a"}', values: 8640000x69 stale _x4 8640000x74}
      - {series: 'haystore_table_rows{site="a"}', values: 9x69 stale _x4 9x74}
      - {series: 'haystore_table_unavailable{site="a"}', values: 0x69 stale _x3 1 0x74}
      - {series: 'haystore_table_names_lost{site="a"}', values: 0x69 stale _x4 0x74}
      - {series: 'haystore_store_lease_remaining_seconds{site="a",instance="new"}', values: _x70 0 30x79}
      - {series: 'haystore_store_disk_copies{site="a",instance="new"}', values: _x70 5x80}
      - {series: 'haystore_damaged_copies_total{site="a",instance="new"}', values: _x70 0x80}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[150m])', eval_time: 150m, exp_samples: []}
  - name: a missed scrape does not repeat the alerts for an old panic or an old kept object
    interval: 1m
    input_series:
      - {series: 'haystore_panics_total{site="a",scope="job"}', values: 1x69 stale _x4 1x74}
      - {series: 'haystore_gateway_unreferenced_objects_total{site="a"}', values: 7x69 stale _x4 7x74}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[80m])', eval_time: 145m, exp_samples: []}
