"""After the documented restore of a cold backup, batch jobs cannot write the tables that were written since the backup.

--control omits the restore.
"""

import shutil

import support
from node_support import IS_CONTROL, print_step, run_check
from support import require_success


def check_restore(cluster):
    postgres = cluster.start_postgres()
    sink_options = {"Delta": support.format_delta_options("nightly"), "PostgreSQL": postgres.format_options("nightly")}

    def append_rows(sink_name):
        return cluster.run_sql(f"""{support.declare_range('numbers', 10)} CREATE TABLE nightly (id BIGINT) {sink_options[sink_name]};
            INSERT INTO nightly SELECT id FROM numbers;""", timeout_seconds=45)

    def restart_nodes():
        cluster.stop_nodes()
        cluster.start_nodes("w1")

    cluster.start_nodes("w1")
    for sink_name in sink_options:
        require_success(append_rows(sink_name))
    cluster.stop_nodes()
    # No job is unfinished or resumable, so docs/operations.md requires no sink in the backup.
    directory_names = [*cluster.master_ids, "storage"]
    for name in directory_names:
        shutil.copytree(cluster.directory / name, cluster.directory / "backup" / name)
    cluster.start_nodes("w1")
    for _ in range(2):
        restart_nodes()
    for sink_name in sink_options:
        require_success(append_rows(sink_name))
    print_step("epoch before the restore:", cluster.call_api("GET", "cluster")["epoch"])
    cluster.stop_nodes()
    if not IS_CONTROL:
        for name in directory_names:
            shutil.rmtree(cluster.directory / name)
            shutil.copytree(cluster.directory / "backup" / name, cluster.directory / name)
    shutil.rmtree(cluster.directory / "w1")
    cluster.start_nodes("w1")
    print_step("epoch after the restore:", cluster.call_api("GET", "cluster")["epoch"])
    results = {sink_name: append_rows(sink_name) for sink_name in sink_options}
    unfinished_jobs = [cluster.describe_job(job["jobId"]) for job in cluster.call_api("GET", "jobs")["jobs"]
                       if job["state"] != "SUCCEEDED"]
    return (all(result.is_successful for result in results.values()), "both INSERT jobs succeed after the restore",
            f"{({name: str(result) for name, result in results.items()})} {unfinished_jobs}")


if __name__ == "__main__":
    run_check(check_restore)
