"""A delayed EndTxn request commits the records of a stream's next commit, which the job then sends again.

The proxy closes the connection that carries the EndTxn of commit 2, so the producer repeats the request. The first copy reaches
the broker after the records of commit 3. TRANSACTION_VERSION is the brokers' transaction.version: 1 (default) is the protocol of
Kafka 3, and 2 that of a new Kafka 4 cluster. The control discards the first copy.
"""

import os

from cluster_support import Cluster, EventDirectory, HarnessError, describe_job, run_scenario, wait_until
from kafka_cluster import END_TXN, PRODUCE, KafkaCluster


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment), EventDirectory(environment)
    kafka = KafkaCluster(environment, 1, transaction_version=int(os.environ.get("TRANSACTION_VERSION", "1")))
    kafka.create_topic("charges", [[1]])
    proxy, delayed_frames, delayed_responses = kafka.client_proxies[1], [], []

    def read_ids():
        return sorted(value["id"] for value in kafka.read_values("charges"))

    def publish_event(event_id):
        events.write_events({"id": event_id})
        wait_until(lambda: event_id in read_ids(), f"id {event_id} in the topic")

    def delay_end_txn(api_key, frame):
        if api_key == END_TXN and not delayed_frames:
            delayed_frames.append(frame)
            return False
        return True

    def deliver_end_txn(api_key, frame):
        if api_key == PRODUCE and delayed_frames and {"id": 3} in kafka.read_values("charges", "read_uncommitted"):
            proxy.reset_filters()
            if not is_control:
                delayed_responses.append(proxy.send_frame(delayed_frames[0]))
        return True

    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE charges (id BIGINT) {kafka.format_options('charges')}; INSERT INTO charges SELECT id FROM events""")
    publish_event(1)
    proxy.filter_request, proxy.filter_response = delay_end_txn, deliver_end_txn
    for event_id in (2, 3, 4):
        publish_event(event_id)
    if not is_control and not delayed_responses:
        raise HarnessError("the proxy has not delivered the delayed EndTxn")
    print("response to the delayed EndTxn:", [response.hex() for response in delayed_responses])
    print(*(entry["message"] for entry in cluster.call_leader("GET", f"jobs/{job_id}/logs")["entries"]), sep="\n")
    return read_ids() == [1, 2, 3, 4], "ids [1, 2, 3, 4]", f"ids {read_ids()}, {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
