"""runbook-1: after the documented downgrade, jobs cannot write a table that the new version has written.

Earlier releases ignore raft/restored. With --control, the backup is restored under the new version.
"""

import os
import shutil

import support
from node_support import IS_CONTROL, print_step, require_success, run_check

SCRIPT = f"""{support.declare_range('numbers', 10)} CREATE TABLE nightly (id BIGINT) {support.format_delta_options('nightly')};
    INSERT INTO nightly SELECT id FROM numbers;"""


def check_downgrade(cluster):
    new_launcher, old_launcher = cluster.launcher, os.environ["KEELSON_PREVIOUS"]
    cluster.launcher = old_launcher
    cluster.start_nodes("w1")
    require_success(cluster.run_sql(SCRIPT))
    cluster.stop_nodes()
    # No job is unfinished or resumable, so docs/operations.md requires no sink in the backup.
    for name in ("m1", "storage"):
        shutil.copytree(cluster.directory / name, cluster.directory / "backup" / name)
    cluster.launcher = new_launcher
    for _ in range(2):
        cluster.start_nodes("w1")
        require_success(cluster.run_sql(SCRIPT))
        cluster.stop_nodes()
    for name in ("m1", "storage"):
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(cluster.directory / "backup" / name, cluster.directory / name)
    shutil.rmtree(cluster.directory / "w1")
    (cluster.directory / "m1/raft/restored").touch()
    cluster.launcher = new_launcher if IS_CONTROL else old_launcher
    cluster.start_nodes("w1")
    print_step("epoch after the restore:", cluster.call_api("GET", "cluster")["epoch"])
    result = cluster.run_sql(SCRIPT, timeout_seconds=30)
    return result.is_successful, "the INSERT succeeds after the restore", str(result)


if __name__ == "__main__":
    run_check(check_downgrade)
