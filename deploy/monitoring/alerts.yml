groups:
  - name: ballpark
    rules:
      - alert: BallparkDataUnreachable
        expr: min(ballpark_segments{state="unreachable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments have no copy that answers, so the queries that need them wait."
          description: Bring back the workers that `ballpark status` shows as down. If none is, every copy is lost or damaged.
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
