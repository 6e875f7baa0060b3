"""retest-8: a monitored file stops the job if it starts with the only line of a deleted file that had its path.

In the control run, the new file has another text.
"""

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, poll_until, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    events.write_events({"id": 1})
    original_path = next(events.directory.glob("*.json"))
    job_id = cluster.submit_job(f"""SET 'execution.checkpointing.interval' = '200 ms';
        CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE ids (id BIGINT) {format_delta_options(environment.directory / 'ids')};
        INSERT INTO ids SELECT id FROM events""")

    def get_event_count():
        return cluster.get_job(job_id)["stream"]["eventCount"]

    wait_until(lambda: get_event_count() == 1, "the first event")
    original_path.rename(environment.directory / "processed.json")
    events.write_events({"id": 2})
    wait_until(lambda: get_event_count() == 2, "the second event")
    original_path.write_text(("" if is_control else '{"id": 1}\n') + '{"id": 3}\n')
    poll_until(lambda: cluster.get_job(job_id)["state"] == "FAILED", 40)
    job = cluster.get_job(job_id)
    return job["state"] == "RUNNING", "a running job", describe_job(job)


run_scenario(check_behavior)
