"""texts-5: the deletion of a monitored file stops the job if an equal file has just appeared.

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
    events.write_events({"id": 1})
    wait_until(lambda: get_event_count() == 2, "the second event")
    new_path = events.directory / f"north-{original_path.name}"
    new_path.write_text('{"id": 2}\n' if is_control else original_path.read_text())
    original_path.unlink()
    poll_until(lambda: cluster.get_job(job_id)["state"] == "FAILED", 20)
    job = cluster.get_job(job_id)
    return job["state"] == "RUNNING", "a running job", describe_job(job)


run_scenario(check_behavior)
