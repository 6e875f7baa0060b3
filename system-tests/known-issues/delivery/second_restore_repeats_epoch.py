"""Two restores of a backup that was taken after an earlier restore continue in the same epoch.

A Delta table that was written between them then refuses jobs. With --control, the backup follows no earlier restore.
"""

import shutil

from node_support import IS_CONTROL, require_success, run_check, support

SCRIPT = f"CREATE TABLE nights (id INT) {support.format_delta_options('nights')}; INSERT INTO nights VALUES (1)"


def get_epoch(cluster):
    return cluster.call_api("GET", "cluster")["epoch"]


def create_backup(cluster, backup_name):
    cluster.stop_nodes()
    for name in [*cluster.master_ids, "storage"]:
        shutil.copytree(cluster.directory / name, cluster.directory / backup_name / name)


def restore_backup(cluster, backup_name):
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / "w1")
    for name in [*cluster.master_ids, "storage"]:
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(cluster.directory / backup_name / name, cluster.directory / name)
    for master_id in cluster.master_ids:
        (cluster.directory / master_id / "raft/restored").touch()
    cluster.start_nodes("w1")


def check_epochs(cluster):
    cluster.start_nodes("w1")
    if not IS_CONTROL:
        create_backup(cluster, "first")
        restore_backup(cluster, "first")
    create_backup(cluster, "second")
    restore_backup(cluster, "second")
    for _ in range(2):
        cluster.stop_nodes()
        cluster.start_nodes("w1")
    require_success(cluster.run_sql(SCRIPT))
    table_epoch = get_epoch(cluster)
    restore_backup(cluster, "second")
    result = cluster.run_sql(SCRIPT)
    return result.is_successful, f"an epoch above {table_epoch}, success", f"epoch {get_epoch(cluster)}, {result}"


run_check(check_epochs, master_count=3)
