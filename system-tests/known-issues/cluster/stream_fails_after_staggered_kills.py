"""A stream job fails with WORKER_CRASHED if 10 of 12 workers are killed 0.4 s apart. --control kills them simultaneously."""

import time

from batch_cluster import Cluster, require_value, run_script, wait_until

SCRIPT = """SET 'parallelism.default' = '12';
    CREATE TABLE events (id BIGINT) WITH (
      'connector' = 'filesystem', 'path' = 'events', 'format' = 'json', 'source.monitor-interval' = '200 ms');
    CREATE TABLE totals (k BIGINT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = 'totals');
    INSERT INTO totals SELECT id % 50, COUNT(*) FROM events GROUP BY id % 50"""


def check_job_continues(directory, is_control):
    with Cluster(directory, 12, master_count=1, rack_count=1) as cluster:
        (directory / "events").mkdir()
        (directory / "events" / "0.json").write_text('{"id": 1}\n')
        job_id = cluster.submit_job(SCRIPT)
        require_value(wait_until(lambda: list((directory / "totals").glob("_delta_log/*.json")), 40), "the job commits")
        time.sleep(3)
        for worker in cluster.workers[:10]:
            worker.process.kill()
            time.sleep(0 if is_control else 0.4)
        status = cluster.wait_for_job(job_id, 4)
        return status["state"] == "RUNNING", "RUNNING", f"{status['state']} {status['error']}"


run_script(check_job_continues)
