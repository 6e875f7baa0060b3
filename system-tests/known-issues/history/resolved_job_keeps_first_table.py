"""K1: after `job resolve`, a batch job is FAILED with one of its two tables published.

Another client makes the second table reject the verified commit. The control run leaves the table unchanged.
"""

from cluster_support import TERMINAL_STATES, Cluster, InsertBarrier, PostgresServer, describe_job, format_directory_options, run_scenario


def check_behavior(environment, is_control):
    cluster, postgres = Cluster(environment), PostgresServer(environment)
    cluster.wait_for_nodes()
    postgres.run_sql("CREATE TABLE depots (id bigint PRIMARY KEY); INSERT INTO depots VALUES (1); CREATE TABLE invoices (id bigint REFERENCES depots)")
    publication = InsertBarrier(postgres, "invoices", 2)
    job_id = cluster.submit_job(f"""CREATE TABLE invoices (id BIGINT) {postgres.format_options('invoices')};
        CREATE TABLE export (id BIGINT) {format_directory_options('export')};
        INSERT INTO invoices VALUES (1); INSERT INTO export VALUES (1)""")
    publication.wait_for_insertion()
    if not is_control:
        postgres.run_sql("DELETE FROM depots")
    publication.release_insertions()
    job = cluster.wait_for_job(job_id, 5)
    if job["state"] not in TERMINAL_STATES:
        job = cluster.call_leader("POST", f"jobs/{job_id}/resolve")
    is_visible = (environment.directory / "export/_SUCCESS").exists()
    return is_visible == (job["state"] == "SUCCEEDED"), "output only if SUCCEEDED", f"is_visible = {is_visible}, and {describe_job(job)}"


run_scenario(check_behavior)
