"""procedures-5: after two replacements, the last original master never rejoins with an empty or an old disk.

m1 and m2 are replaced by m4 and m5. m3 then restarts with an empty disk and its original --masters, which docs/operations.md allows.
With --old-disk, it has the current --masters and a backup of its log from before the replacements.
With --control, it has the current --masters and an empty disk.
"""

import shutil
import sys

import requests

from node_support import IS_CONTROL, require_success, run_check, support, wait_until

HAS_OLD_DISK = "--old-disk" in sys.argv


def replace_master(cluster, old_id, new_id):
    cluster.stop_nodes(old_id)
    cluster.master_ids = [*(master_id for master_id in cluster.master_ids if master_id != old_id), new_id]
    cluster.start_master(new_id)
    require_success(wait_until(lambda: cluster.run_command("node", "replace", old_id, "--with", cluster.format_member(new_id)),
                               lambda result: result.is_successful, 90))
    support.assert_control("all masters are ready", True, wait_until(lambda: all(map(cluster.is_ready, cluster.master_ids))))


def check_rejoin(cluster):
    cluster.start_nodes("w1")
    original_ids = cluster.master_ids
    shutil.copytree(cluster.directory / "m3/raft", cluster.directory / "backup")
    replace_master(cluster, "m1", "m4")
    replace_master(cluster, "m2", "m5")
    cluster.stop_nodes("m3")
    shutil.rmtree(cluster.directory / "m3")
    if HAS_OLD_DISK and not IS_CONTROL:
        shutil.copytree(cluster.directory / "backup", cluster.directory / "m3/raft")
    cluster.start_master("m3", master_ids=cluster.master_ids if IS_CONTROL or HAS_OLD_DISK else original_ids)
    is_ready = wait_until(lambda: cluster.is_ready("m3"), timeout_seconds=30)
    readmission = cluster.run_command("node", "replace", "m3")
    is_ready = is_ready or wait_until(lambda: cluster.is_ready("m3"), timeout_seconds=5)
    return is_ready, "m3 is ready", f"{requests.get(cluster.get_url('m3') + '/ready', timeout=5).text}; `node replace m3`: {readmission.stdout or readmission}"


run_check(check_rejoin, master_count=3)
