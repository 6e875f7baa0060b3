"""K5: a new monitored file is taken for a move if an earlier file with the same text is deleted soon afterwards.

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
    events.write_events({"id": 2 if is_control else 1})
    original_path.unlink()
    poll_until(lambda: get_event_count() == 2, 10)
    return get_event_count() == 2, "2 events", f"{get_event_count()} events; {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
