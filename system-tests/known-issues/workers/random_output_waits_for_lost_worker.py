"""A job waits until a silent worker is LOST if that worker holds the only copy of an output of a random Java function."""

import signal

from harness.cluster import Cluster, build_function_jar, describe_job
from harness.scenario import run_scenario, wait_until

SOURCE = """public class Draw implements dev.keelson.api.function.ScalarFunction {
  public double evaluate(long id) { return java.util.concurrent.ThreadLocalRandom.current().nextDouble(); }
}"""
SCRIPT = """CREATE FUNCTION draw_random AS 'Draw';
    SET 'batch.lineage-checkpoint.mode' = 'off'; SET 'batch.scan.max-task-rows' = '1000000';
    CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '100000000');
    SELECT MAX(total) FROM (SELECT SUM(draw_random(id)) AS total FROM numbers GROUP BY MOD(id, 1000)) totals"""


def check_behavior(environment, _):
    cluster = Cluster(environment, worker_count=3, slot_count=1).wait_for_nodes()
    job_id = cluster.submit_job(build_function_jar(environment, cluster, "Draw", SOURCE) + SCRIPT)
    wait_until(lambda: any(stage["finishedTaskCount"] >= 15 for stage in cluster.get_job(job_id)["stages"]), "15 tasks")
    cluster.signal_node("w0", signal.SIGSTOP)

    def find_outcome():
        job = cluster.get_job(job_id)
        return job if job["state"] != "RUNNING" or cluster.get_nodes()["w0"]["state"] == "LOST" else None

    job = wait_until(find_outcome, "the job's end or the worker's loss")
    return job["state"] != "RUNNING", "the job ends before w0 is LOST", describe_job(job)


run_scenario(check_behavior)
