"""procedures-7: the sweep of a failed stream job deletes the dead-letter file that its successor is about to commit.

The job fails with an unpublished checkpoint that has one rejected row. It is resumed just before its last sweep, 123 s after its end,
and one PUT request to the cluster's S3 storage takes PUT_DELAY_SECONDS. With --control, it is resumed 10 s after its end, with the same delay.
"""

import contextlib
import time

from node_support import IS_CONTROL, print_step, run_check, support, wait_until
from s3_proxy import S3Proxy
from table_support import BUCKET_NAME, Minio

PUT_DELAY_SECONDS = 8
RESUME_DELAY_SECONDS = 10 if IS_CONTROL else 118


def count_dead_letters(cluster):
    return cluster.run_sql(f"CREATE TABLE t {support.format_delta_options('dead_letters')}; SELECT COUNT(DISTINCT record) FROM t").get_rows()


def run_resume(cluster, exit_stack):
    proxy = S3Proxy(exit_stack, Minio(exit_stack, cluster.directory))

    def delay_first_commit(method, path):
        if method == "PUT" and "dead-letter-commits" in path:
            proxy.select_fault = lambda method, path: None
            print_step("delaying", path)
            time.sleep(PUT_DELAY_SECONDS)

    proxy.select_fault = delay_first_commit
    cluster.storage = f"s3://{BUCKET_NAME}/keelson"
    postgres = cluster.start_postgres()
    postgres.run_sql("CREATE TABLE charges (id BIGINT, cents BIGINT CHECK (cents > 0))")
    cluster.start_nodes("w1")
    script = f"""{support.STREAM_SETTINGS} {support.declare_dead_letter_table()} {support.declare_monitored_events('id BIGINT, cents BIGINT')}
        CREATE TABLE charges (id BIGINT, cents BIGINT) {postgres.format_options('charges')}; INSERT INTO charges SELECT * FROM events"""
    cluster.write_events([{"id": 1, "cents": 100}])
    job_id = cluster.start_job(script)
    support.assert_control("ids", ["1"], postgres.wait_for_rows("SELECT id FROM charges", ["1"]))

    postgres.run_sql("ALTER TABLE charges RENAME cents TO amount")
    cluster.write_events([{"id": 2, "cents": 100}, {"id": 3, "cents": -100}])
    support.assert_control("the job has ended", True, wait_until(lambda: cluster.is_finished(job_id), timeout_seconds=60))
    print_step(cluster.describe_job(job_id))
    postgres.run_sql("ALTER TABLE charges RENAME amount TO cents")
    time.sleep(cluster.get_job(job_id)["endTimeMillis"] / 1000 + RESUME_DELAY_SECONDS - time.time())
    job_id = cluster.start_job(script, "--resume", job_id)
    cluster.write_events([{"id": 4, "cents": 100}])
    ids = postgres.wait_for_rows("SELECT id FROM charges ORDER BY id", ["1", "2", "4"])
    if cluster.is_finished(job_id):
        print_step("first resume:", cluster.describe_job(job_id))
        job_id = cluster.start_job(script, "--resume", job_id, "-D", "stream.rejected-rows=skip")
        ids = postgres.wait_for_rows("SELECT id FROM charges ORDER BY id", ["1", "2", "4"])
    dead_letter_count = count_dead_letters(cluster)
    return (ids == ["1", "2", "4"] and dead_letter_count == ["1"], "ids 1, 2 and 4, and one dead letter",
            f"ids {ids}, job {cluster.describe_job(job_id)}, dead letters: {dead_letter_count}")


def check_dead_letters(cluster):
    with contextlib.ExitStack() as exit_stack:
        return run_resume(cluster, exit_stack)


run_check(check_dead_letters)
