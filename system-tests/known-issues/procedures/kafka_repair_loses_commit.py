"""procedures-1: the documented repair of a hanging Kafka transaction loses a commit, and `sink.last-applied-commit` is ignored.

Broker 2 has the sink's partition and `__consumer_offsets`, and restarts while broker 1 handles the EndTxn of commit 2.
The script then follows docs/connectors.md step by step. With --control, the broker keeps running, and the same steps follow.
"""

import re
import signal
import subprocess
import time

from service_support import IS_CONTROL, SetupError, run_check, support, wait_for_job_end, wait_until

TOPIC = "charges"
# The Admin calls of `kafka-transactions.sh abort --start-offset`, for each open transaction.
ABORT_PROGRAM = """
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

void main(String[] arguments) throws Exception {
  try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0], "enable.metrics.push", "false"))) {
    for (String topic : List.of(arguments[1], "__consumer_offsets")) {
      TopicPartition partition = new TopicPartition(topic, 0);
      for (ProducerState producer : admin.describeProducers(List.of(partition)).partitionResult(partition).get().activeProducers()) {
        if (producer.currentTransactionStartOffset().isPresent()) {
          admin.abortTransaction(new AbortTransactionSpec(partition, producer.producerId(), (short) producer.producerEpoch(),
              producer.coordinatorEpoch().orElse(0))).all().get();
          System.out.println("aborted " + partition + " at offset " + producer.currentTransactionStartOffset().getAsLong());
        }
      }
    }
  }
}
"""


def abort_open_transactions(kafka):
    path = kafka.directory / "AbortTransactions.java"
    path.write_text(ABORT_PROGRAM)
    result = subprocess.run([*kafka.java_command, path, kafka.address, TOPIC], capture_output=True, text=True, timeout=90)
    if result.returncode != 0:
        raise SetupError(f"the abort failed: {result.stderr[-1000:]}")
    print(*re.findall("aborted .*", result.stdout), sep="\n")


def check_repair(environment):
    kafka, cluster = environment.start_kafka(broker_count=2, has_proxies=True), environment.start_cluster()
    kafka.place_internal_topics(offsets_broker_id=2)
    kafka.create_topic(TOPIC, replica_assignment=[[2]])

    def format_script(options=None):
        return f"""{support.declare_monitored_events('id BIGINT')}
            CREATE TABLE charges (id BIGINT) {kafka.format_options(TOPIC, options)}; INSERT INTO charges SELECT id FROM events"""

    def stop_broker():
        if not IS_CONTROL:
            kafka.stop_node(2, signal.SIGTERM)
        return True

    # Commit n has one record, whose id is n.
    cluster.write_events({"id": 1})
    job_id = cluster.start_stream(format_script())
    support.assert_control("commit 1", [1], wait_until(lambda: kafka.read_ids(TOPIC), timeout_seconds=60))
    is_injected = kafka.inject_before_commit(stop_broker)
    cluster.write_events({"id": 2})
    support.assert_control("commit 2 has started", True, is_injected.wait(120))
    time.sleep(2)
    if not IS_CONTROL:
        kafka.start_node(2)
        kafka.wait_for_brokers()
    cluster.write_events({"id": 3})
    status = wait_until(lambda: cluster.get_status(job_id),
                        lambda status: status.has_cause("partition|group") or 3 in kafka.read_ids(TOPIC), 150)
    print("before the repair:", status, kafka.read_ids(TOPIC), flush=True)

    print("job stop:", cluster.run_command("job", "stop", job_id).stdout, flush=True)
    support.assert_control("the job has ended", True, wait_for_job_end(cluster, job_id, 60).is_terminal)
    abort_open_transactions(kafka)
    admin_client, group = kafka.create_admin_client(), f"keelson-v1-{TOPIC}-stream"
    admin_client.delete_consumer_groups([group])[group].result(30)
    time.sleep(5)
    for path in cluster.cluster_directory.glob("storage/kafka-markers-v1/*"):
        path.unlink()
    last_applied_commit = max(kafka.read_ids(TOPIC))
    print("the topic holds commit", last_applied_commit, flush=True)
    resume_result = cluster.submit_stream(format_script({"sink.last-applied-commit": last_applied_commit}), "--resume", job_id)
    if not resume_result.is_successful:
        return False, "ids [1, 2, 3, 4]", f"ids {kafka.read_ids(TOPIC)}, and the resume gives {resume_result}"
    cluster.write_events({"id": 4})
    ids = wait_until(lambda: kafka.read_ids(TOPIC), lambda ids: 4 in ids, 60)
    return ids == [1, 2, 3, 4], "ids [1, 2, 3, 4]", f"ids {ids}, {cluster.get_status(resume_result.get_job_id())}"


run_check(check_repair)
