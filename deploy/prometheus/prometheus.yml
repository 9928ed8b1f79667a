# Scrapes a three-node cluster on this machine, as `convoy up --nodes 3` starts it.
global:
  # A slice lasts 10 s, and some series describe only the latest one.
  scrape_interval: 5s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: convoy
    static_configs:
      - targets: ["127.0.0.1:7700", "127.0.0.1:7701", "127.0.0.1:7702"]
    # Beyond loopback, nodes use TLS and ask for a token with the metrics scope:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/convoy-ca.pem}
    # authorization: {credentials_file: /etc/prometheus/convoy.token}
