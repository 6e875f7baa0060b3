"""inputs-5: a Kafka sink accepts another date or timestamp type for its key, which gives one row two record keys.

--control declares the same type in both jobs.
"""

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import run_scenario, wait_until

TOPIC = "totals"


def check_row_has_one_record_key(environment, is_control):
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic(TOPIC)

    def format_upsert(key_type, cents):
        return f"""CREATE TABLE totals (window_start {key_type} PRIMARY KEY NOT ENFORCED, cents INT) {kafka.format_options(TOPIC)};
            INSERT INTO totals VALUES (CAST('2027-01-04 00:00:00' AS {key_type}), {cents})"""

    cluster.wait_for_nodes().run_job(format_upsert("TIMESTAMP", 100))
    expected = "one record key, or a refusal"
    if cluster.is_refused(format_upsert("TIMESTAMP" if is_control else "TIMESTAMP_LTZ", 200)):
        return not is_control, expected, "a refusal"
    consumer = kafka.create_consumer(TOPIC)
    keys = {wait_until(lambda: consumer.poll(1), f"a record of topic {TOPIC}").key().decode() for _ in range(2)}
    return len(keys) == 1, expected, sorted(keys)


run_scenario(check_row_has_one_record_key)
