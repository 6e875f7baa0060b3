"""A dump with `keelson_commits_v1` but without the stream's append table is restored into an empty schema.

The resumed job creates an empty table and continues without its earlier rows. With --control, the dump is complete.
"""

from service_support import IS_CONTROL, LOOPBACK_ADDRESS, require_success, run_check, support, wait_until


def check_resume(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    postgres.run_sql("CREATE TABLE lines (id int)")
    cluster.write_events({"id": 1})
    script = f"""{support.declare_monitored_events('id INT')}
        CREATE TABLE t (id INT) {postgres.format_options('lines')}; INSERT INTO t SELECT id FROM events"""
    job_id = cluster.start_stream(script)
    support.assert_control("first commit", ["1"], postgres.wait_for_rows("TABLE lines", ["1"]))
    require_success(cluster.run_command("job", "stop", job_id))
    arguments = ["-h", LOOPBACK_ADDRESS, "-p", str(postgres.port), "-U", "test", "-d", "postgres", "-f", environment.directory / "dump.sql"]
    binary_directory = postgres.find_binary_directory()
    require_success(cluster.run_command("cluster", "stop"))
    support.run_setup_command([binary_directory / "pg_dump", *arguments, *([] if IS_CONTROL else ["--exclude-table=lines"])])
    postgres.run_sql("DROP TABLE lines, keelson_commits_v1")
    support.run_setup_command([binary_directory / "psql", *arguments])
    cluster.start_processes()
    cluster.write_events({"id": 2})
    expected = "a refusal, or the rows ['1', '2']"
    submission = cluster.submit_stream(script, "--resume", job_id)
    if not submission.is_successful:
        return not IS_CONTROL and submission.is_refusal("holds commit"), expected, submission
    wait_until(lambda: postgres.run_sql("SELECT to_regclass('lines')") == ["lines"])
    rows = wait_until(lambda: postgres.run_sql("SELECT id FROM lines ORDER BY id"), lambda rows: "2" in rows)
    return rows == ["1", "2"], expected, f"{rows}, {cluster.get_status(submission.get_job_id())}"


run_check(check_resume)
