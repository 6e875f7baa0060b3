"""A job with an unpublished checkpoint is resumed with another spelling of its Delta sink's path, which leads through a symbolic link.

The checkpoint is unpublished because the job's PostgreSQL sink has rejected a row. --control keeps the spelling.
"""

from node_support import IS_CONTROL, run_check, support, wait_until
from upgrade_support import submit_stream, wait_for_rows


def check_resume(cluster):
    postgres = cluster.start_postgres()
    postgres.run_sql("CREATE TABLE alerts (id int CONSTRAINT small_id CHECK (id < 2))")
    (cluster.directory / "volume1/tables").mkdir(parents=True)
    (cluster.directory / "tables").symlink_to("volume1/tables")

    def format_script(path):
        return f"""{support.STREAM_SETTINGS} {support.declare_monitored_events('id INT')}
            CREATE TABLE alerts (id INT) {postgres.format_options('alerts')}; INSERT INTO alerts SELECT id FROM events;
            CREATE TABLE charges (id INT) {support.format_delta_options(path)}; INSERT INTO charges SELECT id FROM events;"""

    cluster.start_nodes("w1")
    job_id = submit_stream(cluster, format_script("tables/charges"))
    cluster.write_events([{"id": 1}])
    support.assert_control("first event", [(1,)], wait_for_rows(cluster, job_id, "tables/charges", [(1,)]))
    cluster.write_events([{"id": 2}])
    support.assert_control("failed job", True, wait_until(lambda: cluster.is_finished(job_id), timeout_seconds=60))
    postgres.run_sql("ALTER TABLE alerts DROP CONSTRAINT small_id")
    response = cluster.post_job(format_script("tables/charges" if IS_CONTROL else "volume1/tables/charges"), job_id)
    if "jobId" not in response:
        return True, "two rows or a refusal", response
    job_id = response["jobId"]
    query = f"CREATE TABLE charges {support.format_delta_options('tables/charges')}; SELECT * FROM charges ORDER BY 1"
    rows = wait_until(lambda: cluster.run_sql(query).get_rows(), lambda values: values != ["1"] or cluster.is_finished(job_id))
    return rows == ["1", "2"], "two rows or a refusal", f"{rows}, {cluster.describe_job(job_id)}"


run_check(check_resume)
