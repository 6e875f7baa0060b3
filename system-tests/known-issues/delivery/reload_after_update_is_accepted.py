"""An appending stream job continues on rows that were restored to an earlier state, if a consumer has updated the
table's first rows since the backup. With --control, no row is updated.
"""

from delivery_support import create_stream_script, require_value, start_servers, wait_for_value
from node_support import IS_CONTROL, run_check

MAX_ID_QUERY = "SELECT max(id) FROM lines"


def check_detection(cluster):
    postgres = start_servers(cluster, "CREATE TABLE lines (id int, is_billed bool)")
    job_id = cluster.start_job(create_stream_script(
        f"CREATE TABLE lines (id INT) {postgres.format_options('lines')}; INSERT INTO lines SELECT id FROM events"))
    cluster.write_events([{"id": 1}])
    require_value(cluster, postgres, job_id, MAX_ID_QUERY, 1)
    postgres.run_sql("CREATE TABLE backup AS TABLE lines")
    if not IS_CONTROL:
        postgres.run_sql("UPDATE lines SET is_billed = true WHERE id = 1")
    cluster.write_events([{"id": 2}])
    require_value(cluster, postgres, job_id, MAX_ID_QUERY, 2)
    postgres.run_sql("TRUNCATE lines; INSERT INTO lines TABLE backup")
    cluster.write_events([{"id": 3}])
    wait_for_value(cluster, postgres, job_id, MAX_ID_QUERY, 3)
    status = cluster.describe_job(job_id)
    return "SINK_CONFLICT" in status, "SINK_CONFLICT", f"the ids {postgres.run_sql('SELECT id FROM lines ORDER BY id')}, {status}"


run_check(check_detection)
