"""All nodes restart with another spelling of TABLE_ROOT while one commit is pending and the PostgreSQL sink is still down.

The old value is a symbolic link to the new one. The job decides a second checkpoint before PostgreSQL returns. If it then fails,
the script resumes it with each value. --control keeps the value of TABLE_ROOT.
"""

import os
from billing_support import Cluster, EventDirectory, HarnessError, PostgresServer, RequestRefused, TERMINAL_STATES, describe_job, format_delta_options, poll_until, print_step, read_delta_rows, run_scenario, wait_until


def check_behavior(environment, is_control):
    old_root, new_root = environment.directory / "tables", environment.directory / "volume"
    new_root.mkdir()
    old_root.symlink_to(new_root)
    os.environ["TABLE_ROOT"] = str(old_root)
    cluster = Cluster(environment, node_arguments=["--allow-env", "TABLE_ROOT"])
    postgres, events = PostgresServer(environment), EventDirectory(environment)
    script = f"""SET 'parallelism.default' = '1'; SET 'execution.checkpointing.interval' = '16 s'; CREATE TABLE scans (id INT) {events.options};
        CREATE TABLE alerts (id INT) {postgres.format_options('alerts')}; INSERT INTO alerts SELECT id FROM scans;
        CREATE TABLE charges (id INT) {format_delta_options('${env:TABLE_ROOT}/charges')}; INSERT INTO charges SELECT id FROM scans;"""

    def read_ids():
        return sorted(row["id"] for row in read_delta_rows(new_root / "charges"))

    def wait_for_ids(expected_ids):
        poll_until(lambda: read_ids() == expected_ids or cluster.get_job(job_id)["state"] in TERMINAL_STATES, 90, 0.5)
        print_step(read_ids(), describe_job(cluster.get_job(job_id)))
        return read_ids() == expected_ids

    def wait_for_cause(text):
        wait_until(lambda: text in str(cluster.get_job(job_id)["waitCauses"]), f"the wait cause '{text}'")

    def restart_nodes(root):
        os.environ["TABLE_ROOT"] = str(root)
        cluster.upgrade_nodes()

    options = {}
    try:
        job_id = cluster.wait_for_nodes().submit_job(script)
    except RequestRefused:
        # 272d3c3b does not have this option.
        options = {"job.location-variables": "TABLE_ROOT"}
        job_id = cluster.submit_job(script, options=options)
    events.write_events({"id": 1})
    if not wait_for_ids([1]):
        raise HarnessError("event 1 was not published")
    postgres.stop_server()
    events.write_events({"id": 2})
    wait_for_cause("being retried")
    cluster.kill_node("m0")
    events.write_events({"id": 3})
    restart_nodes(old_root if is_control else new_root)
    wait_for_cause("waiting for the sinks")
    wait_until(lambda: any(new_root.rglob("part-e2-*.parquet")), "a staged file of epoch 2", 5)
    postgres.start_server()
    is_complete = wait_for_ids([1, 2, 3])
    outcomes = []
    for root in (old_root, new_root):
        if is_complete:
            break
        restart_nodes(root)
        try:
            job_id = cluster.submit_job(script, job_id, options)
            is_complete = wait_for_ids([1, 2, 3])
            outcomes.append(f"{root.name}: {describe_job(cluster.get_job(job_id))}")
        except RequestRefused as error:
            outcomes.append(f"{root.name}: {error}")
    return is_complete, "ids [1, 2, 3], if necessary after a resume", f"{read_ids()}, resumes: {outcomes}"


run_scenario(check_behavior)
