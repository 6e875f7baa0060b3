# Prometheus alert rules. They expect one scrape job per cluster.
groups:
  - name: keelson
    rules:
      - alert: KeelsonMastersUnreachable
        expr: absent(keelson_master_leader)
        for: 2m
        labels: { severity: critical }
        annotations: { summary: No master can be scraped. }
      - alert: KeelsonNoLeader
        expr: sum by (job) (keelson_master_leader) == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: No master leads. /ready of each master states why. }
      - alert: KeelsonMasterDown
        expr: sum by (job) (keelson_master_ready) < max by (job) (keelson_masters)
        for: 5m
        labels: { severity: critical }
        annotations: { summary: A master is not ready. Restart no other master until it is. }
      - alert: KeelsonFrequentElections
        expr: max by (job) (changes(keelson_master_epoch[15m])) > 5
        labels: { severity: warning }
        annotations: { summary: The leader keeps changing. Check the masters' disks and links. }
      - alert: KeelsonWorkersUnhealthy
        expr: sum by (job) (keelson_workers{state=~"SUSPECT|EXCLUDED"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: Workers stay silent or excluded. The cluster's events state why. }
      - alert: KeelsonJobStalled
        expr: max by (job, job_id, job_name) (keelson_job_wait_causes > 0 and delta(keelson_job_progress_ratio[5m]) == 0)
        for: 10m
        labels: { severity: warning }
        annotations: { summary: A batch job or its commit does not advance. Its status states why. }
      - alert: KeelsonJobFailed
        expr: max by (job, job_name) (keelson_named_job_failed) == 1
        labels: { severity: critical }
        annotations: { summary: The latest job with this pipeline.name has failed or was abandoned. }
      - alert: KeelsonStreamLag
        expr: max by (job, job_name) (keelson_stream_lag_seconds) > 60
        for: 5m
        labels: { severity: critical }
        annotations: { summary: The sinks of a stream job are over a minute behind its input. }
      - alert: KeelsonStreamDeadLetters
        expr: sum by (job, job_name) (increase(keelson_stream_dead_letters_total[15m])) > 0
        labels: { severity: warning }
        annotations: { summary: "A stream job has malformed, late or rejected rows." }
