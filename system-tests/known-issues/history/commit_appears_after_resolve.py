"""K2: a PostgreSQL commit that waits for its synchronous standby becomes visible after `job resolve` has failed its job.

The control run has no standby.
"""

from cluster_support import TERMINAL_STATES, Cluster, InsertBarrier, PostgresServer, describe_job, poll_until, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, postgres = Cluster(environment), PostgresServer(environment)
    cluster.wait_for_nodes()

    def set_standby_names(names):
        postgres.run_sql(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
        postgres.run_sql("SELECT pg_reload_conf(), pg_sleep(0.5)")

    postgres.run_sql("CREATE TABLE invoices (id bigint)")
    publication = InsertBarrier(postgres, "invoices", 2)
    job_id = cluster.submit_job(f"CREATE TABLE invoices (id BIGINT) {postgres.format_options('invoices')}; INSERT INTO invoices VALUES (1)")
    publication.wait_for_insertion()
    set_standby_names("" if is_control else "absent")
    publication.release_insertions()
    wait_until(lambda: is_control or postgres.run_sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), "the COMMIT")
    job = cluster.wait_for_job(job_id, 30 if is_control else 0)
    if job["state"] not in TERMINAL_STATES:
        job = cluster.call_leader("POST", f"jobs/{job_id}/resolve")
    set_standby_names("")
    is_visible = bool(poll_until(lambda: postgres.run_sql("TABLE invoices"), 10))
    return is_visible == (job["state"] == "SUCCEEDED"), "output only if SUCCEEDED", f"is_visible = {is_visible}, and {describe_job(job)}"


run_scenario(check_behavior)
