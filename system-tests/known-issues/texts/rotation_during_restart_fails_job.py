"""Logs with one equal line are rotated by renames while the worker restarts. The control run does not kill the worker.

Each job has its own numbers of periods before and during the restart.
"""

import time

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, read_delta_rows, run_scenario, wait_until


def rotate_log(directory):
    for number in range(len(list(directory.iterdir())), 0, -1):
        (directory / ("scans.json" + (f".{number - 1}" if number > 1 else ""))).rename(directory / f"scans.json.{number}")
    (directory / "scans.json").write_text('{"id":1}\n')


def check_behavior(environment, is_control):
    cluster, jobs = Cluster(environment, slot_count=40).wait_for_nodes(), {}
    for counts in ((before, during) for before in (1, 2, 3, 4) for during in (1, 2, 3)):
        events = EventDirectory(environment, "events-%d-%d" % counts)
        rotate_log(events.directory)
        jobs[counts] = events.directory, cluster.submit_job(f"""SET 'parallelism.default' = '1'; CREATE TABLE events (id BIGINT) {events.options};
            CREATE TABLE sink (id BIGINT) {format_delta_options(f'{events.directory}-sink')}; INSERT INTO sink SELECT id FROM events""")
    wait_until(lambda: all(read_delta_rows(f"{directory}-sink") for directory, _ in jobs.values()), "the first commits")
    for phase, first_step in ((0, 1), (1, 0)):
        if phase and not is_control:
            cluster.kill_node("w0")
        for step in range(first_step, first_step + 3):
            for counts, (directory, _) in jobs.items():
                if step < counts[phase]:
                    rotate_log(directory)
            time.sleep(5)
    if not is_control:
        cluster.start_node("w0")
    time.sleep(145)
    failures = []
    for counts, (directory, job_id) in jobs.items():
        job, row_count = cluster.get_job(job_id), len(read_delta_rows(f"{directory}-sink"))
        if job["state"] != "RUNNING" or row_count != sum(counts):
            failures.append(f"{counts}: {row_count} of {sum(counts)} rows, {describe_job(job).replace(str(directory), '')[:110]}")
    return not failures, "running jobs with every row once", failures or "no difference"


run_scenario(check_behavior)
