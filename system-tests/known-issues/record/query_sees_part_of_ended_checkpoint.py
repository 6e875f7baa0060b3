"""After a stream job has ended between two of its sinks, a Keelson query reads one sink with the last checkpoint and the other without it.

The second sink rejects a NULL, which fails the job. The control has no NULL.
"""

from cluster_support import Cluster, EventDirectory, PostgresServer, RequestRefused, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    billing, accounting = PostgresServer(environment), PostgresServer(environment, "accounting")
    billing.run_sql("CREATE TABLE debits (id bigint); INSERT INTO debits VALUES (1)")
    accounting.run_sql("CREATE TABLE credits (id bigint, account bigint NOT NULL); INSERT INTO credits VALUES (1, 7)")
    tables = f"""CREATE TABLE debits (id BIGINT) {billing.format_options('debits')};
        CREATE TABLE credits (id BIGINT, account BIGINT) {accounting.format_options('credits')};"""
    events.write_events({"id": 2, "account": 7}, {"id": 3, "account": 7 if is_control else None})
    job_id = cluster.submit_job(f"""{tables} CREATE TABLE events (id BIGINT, account BIGINT) {events.options};
        INSERT INTO debits SELECT id FROM events; INSERT INTO credits SELECT * FROM events""")
    wait_until(lambda: (job := cluster.get_job(job_id))["error"] or job["stream"]["eventCount"] == 2, "both events")
    cluster.send_request(cluster.leader_id, "POST", f"/api/v1/jobs/{job_id}/stop")
    state, expected = cluster.wait_for_job(job_id)["state"], "equal row counts, or a refusal"
    try:
        [row] = cluster.query_rows(f"{tables} SELECT (SELECT COUNT(*) FROM debits), (SELECT COUNT(*) FROM credits)")
    except RequestRefused as error:
        return True, expected, str(error)
    return row[0] == row[1], expected, f"the stream job is {state}, and the query reads {row[0]} debits and {row[1]} credits"


run_scenario(check_behavior)
