"""restore-6: an appending stream job resumes on a PostgreSQL table whose rows alone were restored to an earlier state.

A consumer has changed a written column of the first row since the backup. The control run reloads the current rows.
"""

from cluster_support import Cluster, EventDirectory, PostgresServer, RequestRefused, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    cluster.wait_for_nodes()
    postgres.run_sql("CREATE TABLE scans (id bigint)")
    script = f"""CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE scans (id BIGINT) {postgres.format_options('scans')}; INSERT INTO scans SELECT id FROM events"""

    def read_ids():
        return [row[0] for row in postgres.run_sql("SELECT id FROM scans ORDER BY id")]

    job_id = cluster.submit_job(script)
    for row_count in (1, 2):
        events.write_events({"id": row_count})
        wait_until(lambda expected_count=row_count: len(read_ids()) == expected_count, f"row {row_count}")
        postgres.run_sql(f"CREATE TABLE backup{row_count} AS TABLE scans")
        postgres.run_sql("UPDATE scans SET id = -abs(id)")
    cluster.call_leader("POST", f"jobs/{job_id}/stop")
    cluster.wait_for_job(job_id)
    postgres.run_sql(f"TRUNCATE scans; INSERT INTO scans TABLE backup{2 if is_control else 1}")
    expected = "ids [-1, 2], or a refused resume"
    try:
        cluster.submit_job(script, resume_job_id=job_id)
    except RequestRefused as refusal:
        return not is_control, expected, refusal
    return read_ids() == [-1, 2], expected, read_ids()


run_scenario(check_behavior)
