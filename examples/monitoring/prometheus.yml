global:
  # With the default of 1m, the alert of a stalled log would take up to 2 minutes.
  evaluation_interval: 5s
scrape_configs:
  - job_name: cordon
    scrape_interval: 5s
    static_configs:
      # One entry for each domain, with the HTTP port of each of its hosts.
      - labels: {domain: rack-a}
        targets: ["10.0.1.1:7401", "10.0.1.2:7401", "10.0.1.3:7401"]
      - labels: {domain: rack-b}
        targets: ["10.0.2.1:7401"]
  - job_name: cordon-gateway
    scrape_interval: 5s
    static_configs:
      # For a gateway with TLS, add scheme and tls_config.
      - targets: ["127.0.0.1:8080"]
  - job_name: cordon-client
    static_configs:
      # node_exporter on the machines of backups, the archive and the index.
      - targets: ["127.0.0.1:9100"]
rule_files: [alerts.yml, client-alerts.yml]
