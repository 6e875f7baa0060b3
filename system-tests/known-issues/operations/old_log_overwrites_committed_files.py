"""A leader with an older log reuses an epoch, so its stream tasks overwrite committed Delta files and checkpointed state files.

TARGET=delta (default) checks an append table, and TARGET=state checks totals after the newer log has returned.
--control omits the start with the older log.
"""

import hashlib
import os
import shutil
import time

import support
from node_support import IS_CONTROL, print_step, run_check
from support import SetupError, wait_until

IS_STATE_TARGET = os.environ.get("TARGET", "delta") == "state"
FILE_EVENT_COUNT = 300_000 if IS_STATE_TARGET else 100
SCRIPT = f"""{support.STREAM_SETTINGS} {support.declare_monitored_events('id BIGINT, cents BIGINT')}
    CREATE TABLE sink (id BIGINT, cents BIGINT {', PRIMARY KEY (id) NOT ENFORCED' if IS_STATE_TARGET else ''})
    {support.format_delta_options('sink')};
    INSERT INTO sink {'SELECT id, SUM(cents) FROM events GROUP BY id' if IS_STATE_TARGET else 'SELECT * FROM events'};"""


def check_old_log(cluster):
    directory = cluster.directory

    def read_cents():
        return sum(row["cents"] for row in cluster.read_delta("sink"))

    def get_expected_cents():
        return cluster.event_file_count * FILE_EVENT_COUNT

    def write_events(first_id):
        file_index = cluster.event_file_count
        cluster.write_events({"file_index": file_index, "id": first_id + index, "cents": 1} for index in range(FILE_EVENT_COUNT))
        wait_until(lambda: read_cents() >= get_expected_cents() or cluster.is_finished(job_id), timeout_seconds=60)

    def commit_events():
        write_events(get_expected_cents())
        if read_cents() != get_expected_cents():
            raise SetupError(f"the sink has {read_cents()} cents; expected {get_expected_cents()}: {cluster.describe_job(job_id)}")

    def compute_digests():
        paths = [*directory.glob("sink/**/*.parquet"), *directory.glob("storage/jobs/**/*")]
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths if path.is_file()}

    def stop_cluster():
        cluster.stop_nodes("m1")
        cluster.stop_nodes()

    cluster.start_nodes("w1")
    job_id = cluster.start_job(SCRIPT)
    commit_events()
    time.sleep(2)
    stop_cluster()
    shutil.copytree(directory / "m1", directory / "m1-backup")
    if not IS_STATE_TARGET:
        cluster.write_events({"id": FILE_EVENT_COUNT + index, "cents": 1} for index in range(FILE_EVENT_COUNT))
    cluster.start_nodes("w1")
    wait_until(lambda: read_cents() == get_expected_cents(), timeout_seconds=60)
    for _ in range(3):
        commit_events()
    time.sleep(2)
    stop_cluster()
    digests = compute_digests()
    if not IS_CONTROL:
        (directory / "m1").rename(directory / "m1-current")
        (directory / "m1-backup").rename(directory / "m1")
        shutil.rmtree(directory / "w1")
        cluster.start_nodes("w1")
        wait_until(lambda: cluster.is_finished(job_id), timeout_seconds=45)
        print_step("with the older log:", cluster.describe_job(job_id))
        stop_cluster()
        shutil.rmtree(directory / "m1")
        (directory / "m1-current").rename(directory / "m1")
    current_digests = compute_digests()
    changed_paths = [str(path.relative_to(directory)) for path, digest in digests.items() if current_digests.get(path) != digest]
    print_step("overwritten or deleted:", changed_paths)
    shutil.rmtree(directory / "w1")
    cluster.start_nodes("w1")
    write_events(FILE_EVENT_COUNT if IS_STATE_TARGET else get_expected_cents())
    time.sleep(8)
    result = cluster.run_sql(f"CREATE TABLE t {support.format_delta_options('sink')}; SELECT SUM(cents) FROM t").get_rows()
    expected_cents = get_expected_cents()
    return (read_cents() == expected_cents and result == [str(expected_cents)], f"{expected_cents} cents",
            f"{read_cents()} cents by pyarrow, {result} by Keelson; overwritten: {changed_paths}; job: {cluster.describe_job(job_id)}")


if __name__ == "__main__":
    run_check(check_old_log)
