"""After a stream job has failed between two sinks, queries that cannot see a part of its checkpoint are refused.

One query reads a single table, but its script also declares the job's Kafka table. Another reads a published table and
one for which the checkpoint has no rows. With --control, the only query declares and reads a single table.
A race in the leader can prevent the refusal, so the script runs up to TRIAL_COUNT jobs.
"""

from delivery_support import create_stream_script, require_rejection, require_value, start_servers
from node_support import IS_CONTROL, require_success, run_check

TRIAL_COUNT = 3
KAFKA_OPTIONS = {"scan.bounded.mode": "latest-offset", "properties.max.request.size": 2000}


def list_refused_queries(cluster, kafka, postgres, index):
    kafka.create_topic(f"messages{index}")
    postgres.run_sql(f"CREATE TABLE lines{index} (id int); CREATE TABLE idle{index} (id int)")
    lines = f"CREATE TABLE lines (id INT) {postgres.format_options(f'lines{index}')};"
    idle = f"CREATE TABLE idle (id INT) {postgres.format_options(f'idle{index}')};"
    messages = f"CREATE TABLE messages (payload VARCHAR) {kafka.format_options(f'messages{index}', KAFKA_OPTIONS)};"
    last_id = index + 2
    job_id = cluster.start_job(create_stream_script(f"""{lines}{idle}{messages}
        INSERT INTO lines SELECT id FROM events; INSERT INTO idle SELECT id FROM events WHERE id = 1;
        INSERT INTO messages SELECT REPEAT('x', CASE WHEN id = {last_id} THEN 5000 ELSE 1 END) FROM events"""))
    require_value(cluster, postgres, job_id, f"SELECT count(*) FROM lines{index}", last_id - 1)
    cluster.write_events([{"id": last_id}])
    require_rejection(cluster, job_id)
    queries = {"one table": lines + ("" if IS_CONTROL else messages) + "SELECT COUNT(*) FROM lines"}
    if not IS_CONTROL:
        queries["idle table"] = lines + idle + "SELECT COUNT(*) FROM lines, idle"
    refused_names = []
    for name, script in queries.items():
        result = cluster.run_sql(script)
        if "Cannot read several tables" in result.stderr:
            refused_names.append(name)
        else:
            require_success(result)
    return refused_names


def check_reads(cluster):
    kafka = cluster.start_kafka()
    postgres = start_servers(cluster, "SELECT 1")
    cluster.write_events([{"id": 1}])
    for index in range(TRIAL_COUNT):
        if refused_names := list_refused_queries(cluster, kafka, postgres, index):
            return False, "no refusal", f"'Cannot read several tables' for {refused_names}"
    return True, "no refusal", "no refusal"


run_check(check_reads)
