"""A row that a sink has rejected is in no table, file or count after a resume without `stream.rejected-rows=skip`.

The job writes two PostgreSQL servers. The second is down while the first rejects a row, and the job is stopped. The control resumes with the option.
"""

from cluster_support import Cluster, EventDirectory, PostgresServer, describe_job, poll_until, run_scenario, wait_until

SKIP_OPTIONS = {"stream.rejected-rows": "skip"}


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment), EventDirectory(environment)
    billing, archive = PostgresServer(environment), PostgresServer(environment, "archive")
    billing.run_sql("CREATE TABLE charges (id bigint, cents bigint CHECK (cents > 0))")
    archive.run_sql("CREATE TABLE history (id bigint)")
    script = f"""CREATE TABLE events (id BIGINT, cents BIGINT) {events.options};
        CREATE TABLE charges (id BIGINT, cents BIGINT) {billing.format_options('charges')};
        CREATE TABLE history (id BIGINT) {archive.format_options('history')};
        INSERT INTO charges SELECT * FROM events; INSERT INTO history SELECT id FROM events;"""
    job_id = cluster.wait_for_nodes().submit_job(script, options=SKIP_OPTIONS)
    events.write_events({"id": 1, "cents": 10})
    wait_until(lambda: archive.run_sql("SELECT * FROM history"), "event 1")
    checkpoint_id = cluster.get_job(job_id)["stream"]["checkpointId"]
    wait_until(lambda: cluster.get_job(job_id)["stream"]["checkpointId"] > checkpoint_id + 1, "two more checkpoints")
    archive.stop_server()
    events.write_events({"id": 2, "cents": -5}, {"id": 3, "cents": 30})
    wait_until(lambda: billing.run_sql("SELECT * FROM charges WHERE id = 3"), "event 3")
    cluster.call_leader("POST", f"jobs/{job_id}/stop")
    print(describe_job(cluster.wait_for_job(job_id)))
    archive.start_server()
    job_id = cluster.submit_job(script, job_id, SKIP_OPTIONS if is_control else {})
    events.write_events({"id": 4, "cents": 40})
    poll_until(lambda: archive.run_sql("SELECT * FROM history WHERE id = 4") or cluster.get_job(job_id)["error"], 60)
    job = cluster.get_job(job_id)
    skipped_rows = [line for path in cluster.storage.glob("skipped-rows/*/*.json") for line in path.open()]
    return (len(skipped_rows) == 1 or job["state"] == "FAILED", "event 2 is below skipped-rows/, or the job fails",
            f"{describe_job(job)}, charges has the ids {sorted(row[0] for row in billing.run_sql('SELECT id FROM charges'))}, "
            f"{len(skipped_rows)} skipped rows, deadLetterCount {job['stream']['deadLetterCount']}")


run_scenario(check_behavior)
