# Prometheus for a regrow cluster, beside `regrow console --metrics 127.0.0.1:7410`.
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files: [alerts.yml]

scrape_configs:
  # The whole cluster's status. Scrape one console only, or the dashboard counts everything twice.
  - job_name: regrow-cluster
    scrape_timeout: 20s
    static_configs: [{targets: ["127.0.0.1:7410"]}]

  # Every process that has a metrics address in the cluster file. The console lists them.
  - job_name: regrow
    http_sd_configs: [{url: "http://127.0.0.1:7410/targets"}]
