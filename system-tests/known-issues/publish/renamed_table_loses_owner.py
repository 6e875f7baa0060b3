"""A stopped stream job's table is renamed. A new job is accepted for the new name, and appends every event again.

With --control, the table keeps its name.
"""

from service_support import IS_CONTROL, require_success, run_check, support


def check_owner(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster()

    def create_script(table_name):
        return f"""{support.declare_monitored_events('id INT')}
            CREATE TABLE t (id INT) {postgres.format_options(table_name)}; INSERT INTO t SELECT id FROM events"""

    postgres.run_sql("CREATE TABLE lines (id int)")
    cluster.write_events({"id": 1})
    job_id = cluster.start_stream(create_script("lines"))
    support.assert_control("first commit", ["1"], postgres.wait_for_rows("TABLE lines", ["1"]))
    require_success(cluster.run_command("job", "stop", job_id))
    table_name = "lines" if IS_CONTROL else "invoice_lines"
    if not IS_CONTROL:
        postgres.run_sql(f"ALTER TABLE lines RENAME TO {table_name}")
        print("resume:", cluster.submit_stream(create_script(table_name), "--resume", job_id))
    submission = cluster.submit_stream(create_script(table_name))
    if not submission.is_successful:
        return submission.is_refusal("stream job"), "a refusal", submission
    return False, "a refusal", f"the rows {postgres.wait_for_rows(f'TABLE {table_name}', ['1', '1'])}"


run_check(check_owner)
