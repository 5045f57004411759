# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: one failing gateway of 1,500 is reported
    interval: 15s
    input_series:
      - {series: 'haystore_gateway_requests_total{site="a",instance="others",operation="read",status="200"}', values: 0+1499000x40}
      - {series: 'haystore_gateway_requests_total{site="a",instance="one",operation="read",status="503"}', values: 0+1000x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HaystoreGatewayFailing",instance="one"}', value: 1}]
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
  - name: a gap in a site's time is reported for six hours
    interval: 1m
    input_series:
      - {series: 'haystore_directory_clock_gap_seconds{site="a"}', values: 7200x400}
      - {series: 'haystore_directory_clock_gap_seconds{site="b"}', values: 0x400}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="HaystoreClocksUnconfirmed",site="a"}', value: 1}]
      - expr: ALERTS{alertname="HaystoreClocksUnconfirmed"}
        eval_time: 370m
        exp_samples: []
  - name: corruption that a scrub repairs is reported
    interval: 1m
    input_series:
      - {series: 'haystore_repairs_in_place_total{site="a",part="needle"}', values: 0 0 5 5}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HaystoreCorruptionFound",site="a"}', value: 1}]
