"""An appending job reports a restore after a consumer's UPDATE and an ALTER TABLE, although no row was deleted.

Another client has inserted one row since the last commit. The control leaves that insertion out.
"""

from cluster_support import TERMINAL_STATES, Cluster, EventDirectory, PostgresServer, describe_job, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    postgres.run_sql("CREATE TABLE charges (id bigint, status text)")
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE charges (id BIGINT, status VARCHAR) {postgres.format_options('charges')};
        INSERT INTO charges SELECT id, 'new' FROM events""", options={"parallelism.default": "1"})

    def try_append_rows(first_id):
        events.write_events(*({"id": first_id + index} for index in range(50)))
        query = f"SELECT 1 FROM charges WHERE id = {first_id + 49}"
        wait_until(lambda: postgres.run_sql(query) or cluster.get_job(job_id)["state"] in TERMINAL_STATES, "the commit")
        return bool(postgres.run_sql(query))

    for first_id in (0, 50, 100):
        assert try_append_rows(first_id)
        postgres.run_sql("UPDATE charges SET status = 'billed' WHERE status = 'new'")
    if not is_control:
        postgres.run_sql("INSERT INTO charges VALUES (-1, 'manual')")
    postgres.run_sql("ALTER TABLE charges ADD COLUMN line_number bigserial")
    return try_append_rows(150), "a further commit", describe_job(cluster.get_job(job_id))


run_scenario(check_behavior)
