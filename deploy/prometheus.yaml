# A Prometheus configuration for alerts.yaml. List each node's admin_listen, or else its http_listen, and each directory
# member's and table server's http_listen. For HTTPS, add a group with the label __scheme__: https.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yaml

scrape_configs:
  - job_name: haystore
    static_configs:
      - labels: {site: a}
        targets: [a-node-0.example:9002, a-node-1.example:9002, a-directory-0.example:9100]
      - labels: {site: b}
        targets: [b-node-0.example:9002, b-node-1.example:9002, b-directory-0.example:9100]
