# Any reader's token will do: ballpark token prometheus --file CREDENTIALS/tokens > token
rule_files: [alerts.yml]
scrape_configs:
  - job_name: ballpark
    scrape_interval: 15s
    # For coordinators that have no --tls-certificate, make this http and remove tls_config.
    scheme: https
    # The authority that signed their certificate, as for BALLPARK_CA. Remove this if it is a public one.
    tls_config:
      ca_file: authority.pem
    authorization:
      credentials_file: token
    # Every coordinator, each by its own name in that certificate: each counts only its own queries.
    static_configs:
      - targets: ["localhost:7700"]
