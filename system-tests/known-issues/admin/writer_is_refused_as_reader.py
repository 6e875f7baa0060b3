"""While a stream job's Kafka sink is down, a batch job that only appends to its two Delta tables is refused as a reader.

--control omits the outage.
"""

from node_support import IS_CONTROL, run_check, support, wait_until


def check_submission(cluster):
    kafka = cluster.start_kafka()
    kafka.create_topic("alerts")
    cluster.start_nodes("w1")
    tables = "".join(f"CREATE TABLE {name} (id INT) {support.format_delta_options(name)};" for name in ("scans", "charges"))
    job_id = cluster.start_job(f"""{support.STREAM_SETTINGS} {support.declare_monitored_events('id INT')} {tables}
        CREATE TABLE alerts (id INT) {kafka.format_options('alerts')};"""
        + "".join(f"INSERT INTO {name} SELECT id FROM events;" for name in ("scans", "charges", "alerts")))
    cluster.write_events([{"id": 1}])
    wait_until(lambda: cluster.read_delta("charges") and cluster.get_job(job_id)["stream"]["lagMillis"] < 1000, timeout_seconds=60)
    if not IS_CONTROL:
        kafka.stop_processes()
    cluster.write_events([{"id": 2}])
    wait_until(lambda: len(cluster.read_delta("charges")) == 2 and (IS_CONTROL or "being retried" in cluster.describe_job(job_id)), timeout_seconds=60)
    result = cluster.submit_job(tables + "INSERT INTO scans VALUES (3); INSERT INTO charges VALUES (3);")
    return result.is_successful, "the submission is accepted", result


run_check(check_submission)
