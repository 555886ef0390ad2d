# Any reader's token will do: ballpark token prometheus --file CREDENTIALS/tokens > token
rule_files: [alerts.yml]
scrape_configs:
  - job_name: ballpark
    scrape_interval: 15s
    authorization:
      credentials_file: token
    # Every coordinator, each by its own address: each counts only its own queries.
    static_configs:
      - targets: ["127.0.0.1:7700"]
