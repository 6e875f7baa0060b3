rule_files: [../../main/files/prometheus/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - { series: 'keelson_master_leader', values: 1x5 stale }
    alert_rule_test:
      - { alertname: KeelsonMastersUnreachable, eval_time: 5m, exp_alerts: [] }
      - alertname: KeelsonMastersUnreachable
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No master can be scraped. }
  - interval: 1m
    input_series:
      - { series: 'keelson_master_leader{instance="a"}', values: 1 0x9 }
      - { series: 'keelson_master_leader{instance="b"}', values: 0 0 1 1 0x5 }
    alert_rule_test:
      - { alertname: KeelsonNoLeader, eval_time: 3m, exp_alerts: [] }
      - alertname: KeelsonNoLeader
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No master leads. /ready of each master states why. }
  - interval: 1m
    input_series:
      - { series: 'keelson_masters{instance="a"}', values: 3x20 }
      - { series: 'keelson_master_ready{instance="a"}', values: 1x20 }
      - { series: 'keelson_master_ready{instance="b"}', values: 1x20 }
      - { series: 'keelson_master_ready{instance="c"}', values: 1x9 stale }
    alert_rule_test:
      - { alertname: KeelsonMasterDown, eval_time: 9m, exp_alerts: [] }
      - alertname: KeelsonMasterDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: A master is not ready. Restart no other master until it is. }
  - interval: 1m
    input_series:
      - { series: 'keelson_master_epoch', values: 1+1x9 }
    alert_rule_test:
      - { alertname: KeelsonFrequentElections, eval_time: 3m, exp_alerts: [] }
      - alertname: KeelsonFrequentElections
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: The leader keeps changing. Check the masters' disks and links. }
  - interval: 1m
    input_series:
      - { series: 'keelson_workers{state="LOST"}', values: 4x40 }
      - { series: 'keelson_workers{state="EXCLUDED"}', values: 0x19 1x20 }
    alert_rule_test:
      - { alertname: KeelsonWorkersUnhealthy, eval_time: 30m, exp_alerts: [] }
      - alertname: KeelsonWorkersUnhealthy
        eval_time: 36m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: Workers stay silent or excluded. The cluster's events state why. }
  - interval: 1m
    input_series:
      - { series: 'keelson_job_wait_causes{job_name="billing"}', values: 1x40 }
      - { series: 'keelson_job_progress_ratio{job_name="billing"}', values: 0+0.01x19 0.2x20 }
    alert_rule_test:
      - { alertname: KeelsonJobStalled, eval_time: 25m, exp_alerts: [] }
      - alertname: KeelsonJobStalled
        eval_time: 36m
        exp_alerts:
          - exp_labels: { severity: warning, job_name: billing }
            exp_annotations: { summary: A batch job or its commit does not advance. Its status states why. }
  - interval: 1m
    input_series:
      - { series: 'keelson_named_job_failed{job_name="billing"}', values: 0 0 1 }
    alert_rule_test:
      - { alertname: KeelsonJobFailed, eval_time: 1m, exp_alerts: [] }
      - alertname: KeelsonJobFailed
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, job_name: billing }
            exp_annotations: { summary: The latest job with this pipeline.name has failed or was abandoned. }
  - interval: 1m
    input_series:
      - { series: 'keelson_stream_lag_seconds{job_name="billing",job_id="first"}', values: 2 2 70 70 stale }
      - { series: 'keelson_stream_lag_seconds{job_name="billing",job_id="resumed"}', values: _ _ _ _ 90x5 }
    alert_rule_test:
      - { alertname: KeelsonStreamLag, eval_time: 5m, exp_alerts: [] }
      - alertname: KeelsonStreamLag
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: critical, job_name: billing }
            exp_annotations: { summary: The sinks of a stream job are over a minute behind its input. }
  - interval: 1m
    input_series:
      - { series: 'keelson_stream_dead_letters_total{job_name="billing"}', values: 7x5 8x5 }
    alert_rule_test:
      - { alertname: KeelsonStreamDeadLetters, eval_time: 5m, exp_alerts: [] }
      - alertname: KeelsonStreamDeadLetters
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: warning, job_name: billing }
            exp_annotations: { summary: "A stream job has malformed, late or rejected rows." }
