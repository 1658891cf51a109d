# A Prometheus configuration for a cluster from `homestate cluster init`. Copy the cluster's ca.pem beside it.
global:
  scrape_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: homestate
    scheme: https
    tls_config:
      ca_file: ca.pem
    static_configs:
      - targets: ["10.0.1.10:7401", "10.0.2.10:7401", "10.0.3.10:7401"]
