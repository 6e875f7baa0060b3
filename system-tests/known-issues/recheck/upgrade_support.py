"""Runs stream queries through an upgrade from KEELSON_272D (the launcher of 272d3c3b) to KEELSON."""

from node_support import IS_CONTROL, SetupError, os, wait_until

SETTINGS = "SET 'execution.checkpointing.interval' = '1 s'; SET 'parallelism.default' = '1';"


def start_cluster(cluster, launcher):
    cluster.stop_nodes()
    cluster.launcher = launcher
    cluster.start_nodes("w1", slot_count=16, memory="1g")


def start_previous_release(cluster):
    """With --control, starts KEELSON instead."""
    start_cluster(cluster, os.environ["KEELSON" if IS_CONTROL else "KEELSON_272D"])


def submit_stream(cluster, script, resumed_job_id=None, options=None):
    response = cluster.post_job(script, resumed_job_id, options)
    if "jobId" not in response:
        raise SetupError(f"the submission was refused: {response}")
    return response["jobId"]


def wait_for_checkpoints(cluster, *job_ids, checkpoint_count=5):
    """Waits until each job has ended or taken `checkpoint_count` more checkpoints."""
    def get_checkpoint_id(job_id):
        return (cluster.get_job(job_id).get("stream") or {}).get("checkpointId", 0)

    for job_id, first_id in [(job_id, get_checkpoint_id(job_id)) for job_id in job_ids]:
        if not wait_until(lambda: cluster.is_finished(job_id) or get_checkpoint_id(job_id) >= first_id + checkpoint_count,
                          timeout_seconds=90):
            raise SetupError(f"no {checkpoint_count} checkpoints in 90 s: {cluster.describe_job(job_id)}")


def read_rows(cluster, path):
    return sorted((tuple(row.values()) for row in cluster.read_delta(path)), key=str)
