# An example. List the [ops] listen address of each service that you run; the rules need the job's name to be "trestle".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

scrape_configs:
  - job_name: trestle
    # With [ops.tls]:
    # scheme: https
    # tls_config: { ca_file: /etc/trestle/ca.pem }
    static_configs:
      - targets: ["127.0.0.1:9400", "127.0.0.1:9401", "127.0.0.1:9402"] # a signer, a coordinator and a monitor
