"""A batch job replaces a stream's append table from an unrelated view that calls a function. The stream continues without its rows.

With --control, the view calls no function.
"""

from service_support import IS_CONTROL, require_success, run_check, support, wait_for_job_end


def check_conflict(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    postgres.run_sql(f"""CREATE TABLE lines (id int); CREATE FUNCTION get_id() RETURNS int LANGUAGE sql AS 'SELECT 100';
        CREATE VIEW imports AS SELECT {100 if IS_CONTROL else 'get_id()'} AS id""")
    cluster.write_events({"id": 1})
    sink = f"CREATE TABLE t (id INT) {postgres.format_options('lines')};"
    job_id = cluster.start_stream(f"{support.declare_monitored_events('id INT')} {sink} INSERT INTO t SELECT id FROM events")
    support.assert_control("first commit", ["1"], postgres.wait_for_rows("TABLE lines", ["1"]))
    require_success(cluster.run_sql(f"{sink} CREATE TABLE v {postgres.format_options('imports')}; INSERT OVERWRITE t SELECT id FROM v"))
    cluster.write_events({"id": 2})
    status = wait_for_job_end(cluster, job_id, 20)
    return status.has_cause("SINK_CONFLICT"), "SINK_CONFLICT", f"{postgres.run_sql('SELECT id FROM lines ORDER BY id')}, {status}"


run_check(check_conflict)
