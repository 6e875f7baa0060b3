"""A monitored directory confuses a moved short file with a new one that has the same text.

Usage: equal_short_file_is_miscounted.py [--control] texts-1|texts-7
texts-1: a new file is skipped if the equal file of another partition is deleted at once. The control run has another text.
texts-7: a deleted file counts twice if it returns under an unrelated name. The control run renames it.
"""

import sys
import time

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, run_scenario, wait_until

# Exceeds the 2 s for which a possible move delays a file.
SETTLE_SECONDS = 8


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)

    def write_file(name, row_id=1):
        path, temporary_path = events.directory / name, environment.directory / "event.tmp"
        path.parent.mkdir(exist_ok=True)
        temporary_path.write_text(f'{{"id":{row_id}}}\n')
        return temporary_path.rename(path)

    original_path = write_file("depot=A/1.json")
    job_id = cluster.submit_job(f"""SET 'execution.checkpointing.interval' = '200 ms';
        CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE ids (id BIGINT) {format_delta_options(environment.directory / 'ids')};
        INSERT INTO ids SELECT id FROM events""")

    def get_event_count():
        return cluster.get_job(job_id)["stream"]["eventCount"]

    wait_until(lambda: get_event_count() == 1, "the first event")
    if "texts-1" in sys.argv:
        expected_count = 5
        for number in (2, 3, 4):
            write_file(f"depot=A/{number}.json")
        wait_until(lambda: get_event_count() == 4, "4 events")
        write_file("depot=B/1.json", 2 if is_control else 1)
        original_path.unlink()
    else:
        expected_count = 1
        if is_control:
            original_path.rename(events.directory / "depot=A/restored.json")
        else:
            original_path.unlink()
            time.sleep(SETTLE_SECONDS)
            write_file("depot=A/restored.json")
    time.sleep(SETTLE_SECONDS)
    event_count = get_event_count()
    return event_count == expected_count, f"{expected_count} events", f"{event_count} events; {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
