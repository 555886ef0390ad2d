groups:
  - name: ballpark
    rules:
      - alert: BallparkDataUnreachable
        expr: min(ballpark_segments{state="unreachable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments have no copy that answers, so the queries that need them wait."
          description: Bring back the workers that `ballpark status` shows as down. `ballpark lost` says which rows are missing.
      - alert: BallparkNoCoordinator
        expr: max(up{job="ballpark"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator answers, or Prometheus's token has been revoked.
          description: Read a coordinator's log. It does not serve until it has a catalog, and has heard from the workers.
      - alert: BallparkCatalogUnreachable
        expr: ballpark_catalog_answers == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the catalog, so it starts no query or load."
          description: A majority of the catalog's members must be up.
      - alert: BallparkCoordinatorDown
        expr: up{job="ballpark"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The coordinator {{ $labels.instance }} does not answer."
          description: Start it again, or forget it with `ballpark retire`.
      - alert: BallparkWorkersDown
        expr: min(ballpark_workers{state="down"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers do not answer."
          description: Their copies are made again elsewhere. Start them again, or `ballpark retire` them.
      - alert: BallparkRepairStalled
        expr: min(ballpark_segments{state="short_of_copies"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments are still short of copies."
          description: Repair needs enough hosts, with free disk. `ballpark status` says what it waits for.
      - alert: BallparkRetentionHeld
        expr: max(ballpark_retentions_held) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} retentions are held at a gap in their tables' days, so old rows are not deleted."
          description: Nothing is lost. `ballpark status` names the tables. Remove wrongly dated rows, or confirm the newest day.
      - alert: BallparkSlowToUsable
        expr: histogram_quantile(0.99, sum by (le) (rate(ballpark_time_to_usable_seconds_bucket[10m]))) > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One query in a hundred waits over {{ $value | humanizeDuration }} for a usable answer."
          description: The table query_history shows whose they are. EXPLAIN shows why.
      - alert: BallparkOverloaded
        expr: sum(rate(ballpark_refusals_total{code="overloaded"}[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Requests are being refused for overload.
          description: Add workers, or limit the heaviest users with ALTER USER.
      - alert: BallparkDataInOneZone
        expr: min(ballpark_segments_in_one_zone) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments would be lost with one zone."
          description: Bring back the workers of another zone, or add some there.
      - alert: BallparkDiskNearlyFull
        expr: min by (node) (ballpark_node_disk_free_bytes / ballpark_node_disk_bytes) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} has {{ $value | humanizePercentage }} free."
          description: Compaction waits once a disk is down to its reserve, and loads fail on a full one. Add workers, or drop data.
      - alert: BallparkMemoryNearlyFull
        expr: max by (node) (ballpark_node_memory_bytes / ballpark_node_memory_capacity_bytes) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} holds {{ $value | humanizePercentage }} of the memory that it can have."
          description: Large queries will fail with out_of_memory. Give it more, or add workers.
      - alert: BallparkCpuSaturated
        expr: max by (node) (rate(ballpark_node_cpu_seconds_total[5m]) / ballpark_node_cores) > 0.9
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps {{ $value | humanizePercentage }} of its cores busy."
          description: The table query_history shows whose queries take the CPU.
      - alert: BallparkCatalogNearlyFull
        # etcd before 3.6 does not tell its quota, which is 2 GiB unless you have raised it.
        expr: max(ballpark_catalog_bytes) / (min(ballpark_catalog_quota_bytes) or vector(2 ^ 31)) > 0.4
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The catalog takes {{ $value | humanizePercentage }} of its quota, and twice that while a checkpoint is written."
          description: Restart the catalog's members, one at a time, with a larger ETCD_QUOTA_BACKEND_BYTES.
