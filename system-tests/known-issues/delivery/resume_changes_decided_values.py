"""A resume with another INSERT column list applies that list to the rows of the predecessor's decided checkpoint.

With --control, the job is stopped without an unpublished checkpoint.
"""

from delivery_support import create_stream_script, require_rejection, require_value, start_servers
from node_support import IS_CONTROL, run_check

ROW_COUNT_QUERY = "SELECT count(*) FROM lines"


def check_decided_row(cluster):
    postgres = start_servers(cluster, f"""CREATE TABLE lines (
        id int CONSTRAINT known_id CHECK (id < {9 if IS_CONTROL else 1}), fee int DEFAULT 7, discount int DEFAULT 0)""")
    declarations = create_stream_script(f"CREATE TABLE lines (id INT, fee INT, discount INT) {postgres.format_options('lines')};")
    job_id = cluster.start_job(declarations + "INSERT INTO lines (id, discount) SELECT id, 50 FROM events")
    cluster.write_events([{"id": 1}])
    if IS_CONTROL:
        require_value(cluster, postgres, job_id, ROW_COUNT_QUERY, 1)
        cluster.stop_job(job_id)
    else:
        require_rejection(cluster, job_id)
    postgres.run_sql("ALTER TABLE lines DROP CONSTRAINT known_id")
    submission = cluster.submit_job(declarations + "INSERT INTO lines (id, fee) SELECT id, 9 FROM events", "--resume", job_id)
    expected = "the row ['1,7,50'], or a refused resume"
    if not submission.is_successful:
        return not IS_CONTROL and submission.is_refusal("column"), expected, submission
    require_value(cluster, postgres, submission.get_job_id(), ROW_COUNT_QUERY, 1)
    rows = postgres.run_sql("TABLE lines")
    return rows == ["1,7,50"], expected, rows


run_check(check_decided_row)
