"""K17: a new stream job gets no memory while a batch task holds nearly all of it and cannot spill.

In the control run, the batch task holds half as much.
"""

import re

from cluster_support import (Cluster, EventDirectory, build_function_jar, describe_job, format_delta_options,
                             poll_until, read_delta_rows, run_scenario, wait_until)

SOURCE = """public class Hold implements dev.keelson.api.function.AggregateFunction {
  private java.util.List<Object> arguments;
  public void addRow(java.util.List<Object> row) { arguments = row; }
  public long getRetainedBytes() { return (Long) arguments.getFirst(); }
  public Integer getResult() {
    new java.io.File((String) arguments.getLast()).mkdir();
    while (true) { java.util.concurrent.locks.LockSupport.park(); }
  }
}"""


def check_stream_makes_progress(environment, is_control):
    cluster, marker = Cluster(environment, slot_count=2).wait_for_nodes(), environment.directory / "reserved"
    declarations = build_function_jar(environment, cluster, "Hold", SOURCE) + """CREATE FUNCTION hold_bytes AS 'Hold';
        CREATE TABLE r WITH ('connector' = 'range', 'end' = '1');"""

    def submit_batch_job(byte_count):
        return cluster.submit_job(f"{declarations} SELECT hold_bytes(id + {byte_count}, '{marker}') FROM r")

    message = cluster.wait_for_job(submit_batch_job(1 << 40))["error"]["message"]
    limit_bytes = int(re.search(r"worker's (\d+) bytes", message)[1])
    submit_batch_job(limit_bytes // 2 if is_control else limit_bytes - (600 << 10))
    wait_until(marker.exists, "the reservation", 20)
    events = EventDirectory(environment)
    events.write_events(*({"id": index} for index in range(200_000)))
    job_id = cluster.submit_job(f"""CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE totals (id BIGINT, n BIGINT, PRIMARY KEY (id) NOT ENFORCED) {format_delta_options(environment.directory / 'totals')};
        INSERT INTO totals SELECT id, COUNT(*) FROM events GROUP BY id""")
    is_published = poll_until(lambda: len(read_delta_rows(environment.directory / "totals") or []) == 200_000, 25, 1)
    return bool(is_published), "200,000 published rows", describe_job(cluster.get_job(job_id))


run_scenario(check_stream_makes_progress)
