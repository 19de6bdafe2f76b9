# ca.pem and metrics.token are in the folder prometheus/ that `backtrail init` writes.
# A certificate names its node's role, so that is the name to check.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: backtrail-stores
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: store.backtrail}
    authorization: {credentials_file: metrics.token}
    static_configs: [{targets: ["store-0.example.com:7431"]}]
  - job_name: backtrail-coordinators
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: coordinator.backtrail}
    authorization: {credentials_file: metrics.token}
    static_configs: [{targets: ["coordinator-0.example.com:7421"]}]
  - job_name: backtrail-agents
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: agent.backtrail}
    authorization: {credentials_file: metrics.token}
    static_configs: [{targets: ["host-0.example.com:7410"]}]
