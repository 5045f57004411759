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
