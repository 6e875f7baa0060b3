"""K7: one event of a fast clock closes the window of the punctual events after it, if its time is in the past when it is read.

In the control run, no clock is wrong.
"""

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, poll_until, read_delta_rows, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    events.write_events({"cents": 1000, "t": "2024-01-31 12:00:00"}, {"cents": 0, "t": f"2024-01-31 12:{'00' if is_control else '30'}:00"})
    job_id = cluster.submit_job(f"""SET 'execution.checkpointing.interval' = '200 ms';
        CREATE TABLE scans (cents BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND) {events.options};
        CREATE TABLE totals (cents BIGINT) {format_delta_options(environment.directory / 'totals')};
        INSERT INTO totals SELECT SUM(cents) FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY window_start""")
    wait_until(lambda: cluster.get_job(job_id)["stream"]["eventCount"] == 2, "the first events")
    checkpoint_id = cluster.get_job(job_id)["stream"]["checkpointId"]
    wait_until(lambda: cluster.get_job(job_id)["stream"]["checkpointId"] > checkpoint_id + 5, "their watermark")
    events.write_events({"cents": 5, "t": "2024-01-31 12:00:02"}, {"cents": 0, "t": "2024-01-31 12:01:10"})

    def read_total():
        return sum(row["cents"] for row in read_delta_rows(environment.directory / "totals"))

    poll_until(lambda: read_total() == 1005 or cluster.get_job(job_id)["state"] == "FAILED", 30)
    return read_total() == 1005, "1005 cents", f"{read_total()} cents; {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
