"""After two worker crashes, two restarts of the whole cluster by SIGTERM fail a healthy long task with WORKER_CRASHED.

The control restarts only the worker by SIGTERM.
"""

import signal
import time

from cluster_support import Cluster, build_function_jar, describe_job, run_scenario, wait_until

SOURCE = """import java.nio.file.*;
public class Barrier implements dev.keelson.api.function.ScalarFunction {
  public long evaluate(long id, String directory) throws Exception {
    Files.writeString(Path.of(directory, "started-" + ProcessHandle.current().pid()), "");
    while (!Files.exists(Path.of(directory, "released"))) { Thread.sleep(50); }
    return id;
  }
}"""


def check_behavior(environment, is_control):
    cluster = Cluster(environment, worker_count=1, slot_count=2).wait_for_nodes()
    job_id = cluster.submit_job(build_function_jar(environment, cluster, "Barrier", SOURCE) + f"""
        CREATE FUNCTION wait_for_release AS 'Barrier'; CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1');
        SELECT wait_for_release(id, '{environment.directory}') FROM numbers""")

    def wait_for_attempt():
        start_time, marker_path = time.monotonic(), environment.directory / f"started-{cluster.nodes['w0'].process.pid}"
        wait_until(lambda: marker_path.exists() or cluster.get_job(job_id)["state"] == "FAILED", "an attempt")
        print(f"{cluster.get_job(job_id)['state']} after {time.monotonic() - start_time:.0f} s", flush=True)
        time.sleep(2)

    wait_for_attempt()
    for _ in range(2):
        cluster.kill_node("w0")
        cluster.start_node("w0")
        wait_for_attempt()
    node_ids = ["w0"] if is_control else ["m0", "w0"]
    for _ in range(2):
        for node_id in node_ids:
            cluster.signal_node(node_id, signal.SIGTERM)
            cluster.nodes[node_id].process.wait()
        for node_id in node_ids:
            cluster.start_node(node_id)
        wait_for_attempt()
    (environment.directory / "released").touch()
    job = cluster.wait_for_job(job_id)
    return job["state"] == "SUCCEEDED", "SUCCEEDED", describe_job(job)


run_scenario(check_behavior)
