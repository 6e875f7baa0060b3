"""While Kafka is down, the verifications of one batch job stall a stream job that uses only a healthy Delta table.

The batch job writes that table and a topic, and the broker stops after its submission. In the control, the batch job writes another Delta table.
"""

import time

from cluster_support import Cluster, EventDirectory, KafkaBroker, format_delta_options, run_scenario, wait_until


def check_behavior(environment, is_control):
    kafka, cluster, events = KafkaBroker(environment), Cluster(environment), EventDirectory(environment)
    kafka.create_topic("notices")
    stream_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE charges (id BIGINT) {format_delta_options('charges')}; INSERT INTO charges SELECT id FROM events""")
    batch_id = cluster.submit_job(f"""CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '300000000');
        CREATE VIEW corrections AS SELECT MAX(id % 1009) AS id FROM numbers;
        CREATE TABLE charges (id BIGINT) {format_delta_options('other' if is_control else 'charges')};
        CREATE TABLE notices (id BIGINT) {kafka.format_options('notices')};
        INSERT INTO charges SELECT id FROM corrections; INSERT INTO notices SELECT id FROM corrections""")
    kafka.process.kill()
    wait_until(lambda: "Verifying the commit to table notices failed" in str(cluster.get_job(batch_id)["waitCauses"]), "a failed verification")
    lags_millis = []
    for index in range(40):
        events.write_events({"id": index})
        time.sleep(1)
        lags_millis.append(cluster.get_job(stream_id)["stream"]["lagMillis"])
    return max(lags_millis) < 6000, "a lag under three checkpoint intervals of 2 s", f"a median lag of {sorted(lags_millis)[20]} ms, and at most {max(lags_millis)} ms"


run_scenario(check_behavior)
