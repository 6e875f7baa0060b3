"""A stream job that has ended between two sinks cannot be resumed: its own resume counts as a read of several of its tables.

SINKS=delta (default): the second of two Delta sinks rejects a NULL, and the resume skips rejected rows, as the error advises.
SINKS=dead-letters: a job with a Delta sink, an idle Delta dead-letter table and a Kafka sink is stopped while the broker is down.
--control omits the NULL and the outage.
"""

import os
import subprocess

from node_support import IS_CONTROL, SetupError, print_step, run_check, support, wait_until

SINKS = os.environ.get("SINKS", "delta")


def check_resume(cluster):
    script = f"""{support.STREAM_SETTINGS} {support.declare_monitored_events('id BIGINT, depot INT')}
        CREATE TABLE scans (id BIGINT) {support.format_delta_options('scans')}; INSERT INTO scans SELECT id FROM events;"""
    script += support.declare_dead_letter_table() if SINKS == "dead-letters" else f"""
        CREATE TABLE charges (id BIGINT, depot INT NOT NULL) {support.format_delta_options('charges')};
        INSERT INTO charges SELECT id, depot FROM events;"""
    if SINKS != "delta":
        kafka = cluster.start_kafka()
        kafka.create_topic("alerts")
        script += f"CREATE TABLE alerts (id BIGINT) {kafka.format_options('alerts')}; INSERT INTO alerts SELECT id FROM events;"
    cluster.start_nodes("w1")
    job_id = cluster.start_job(script)
    cluster.write_events([{"id": 1, "depot": 1}])
    wait_until(lambda: cluster.read_delta("scans") and cluster.get_job(job_id)["stream"]["lagMillis"] < 1000, timeout_seconds=60)
    has_outage = SINKS != "delta" and not IS_CONTROL
    if has_outage:
        kafka.process.terminate()
        kafka.process.wait(60)
    cluster.write_events([{"id": 2, "depot": None if SINKS == "delta" and not IS_CONTROL else 1}])
    wait_until(lambda: len(cluster.read_delta("scans")) == 2, timeout_seconds=60)
    cluster.stop_job(job_id)
    print_step(cluster.describe_job(job_id))
    if has_outage:
        kafka.process = subprocess.Popen(kafka.process.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not wait_until(kafka.is_ready, timeout_seconds=60):
            raise SetupError("Kafka is not ready 60 s after its restart")
    result = cluster.submit_job(script, "--resume", job_id, "-D", "stream.rejected-rows=skip")
    if not result.is_successful:
        cluster.run_command("job", "resolve", job_id)
        print_step("after `job resolve`:", cluster.submit_job(script, "--resume", job_id, "-D", "stream.rejected-rows=skip"))
    return result.is_successful, "the resume is accepted", result


run_check(check_resume)
