"""resume-4: a job whose state depends on a joined file cannot resume after that file gains a row that no event has matched.

In the control run, the file does not change.
"""

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, poll_until, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    rates_path = environment.directory / "rates.json"
    rates_path.write_text('{"id": 1, "rate": 10}\n')
    script = f"""SET 'execution.checkpointing.interval' = '200 ms'; SET 'stream.snapshot-tables' = 'rates';
        CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE rates (id BIGINT, rate BIGINT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '{rates_path}');
        CREATE TABLE totals (rate BIGINT, n BIGINT, PRIMARY KEY (rate) NOT ENFORCED)
          {format_delta_options(environment.directory / 'totals')};
        INSERT INTO totals SELECT rate, SUM(n) FROM (SELECT id, COUNT(*) AS n FROM events GROUP BY id)
        JOIN rates USING (id) GROUP BY rate"""
    events.write_events({"id": 1})
    first_id = cluster.submit_job(script)
    wait_until(lambda: cluster.get_job(first_id)["stream"]["eventCount"] == 1, "the first event")
    cluster.call_leader("POST", f"jobs/{first_id}/stop")
    wait_until(lambda: cluster.get_job(first_id)["state"] == "STOPPED", "the stop")
    if not is_control:
        rates_path.write_text(rates_path.read_text() + '{"id": 3, "rate": 30}\n')
    events.write_events({"id": 2})
    job_id = cluster.submit_job(script, first_id)
    has_event = poll_until(lambda: cluster.get_job(job_id)["stream"]["eventCount"] == 2, 10)
    return has_event, "2 events", describe_job(cluster.get_job(job_id))


run_scenario(check_behavior)
