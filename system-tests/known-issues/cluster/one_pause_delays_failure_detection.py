"""After one 15 s pause from which 7 workers resume 0.9 s apart, an idle cluster suspects a silent worker after 17 s.

--control resumes the workers simultaneously.
"""

import signal
import time

from batch_cluster import Cluster, require_value, run_script, wait_until


def check_suspect_timeout(directory, is_control):
    with Cluster(directory, 8, master_count=1) as cluster:
        silent_worker, *paused_workers = cluster.workers
        for worker in paused_workers:
            worker.send_signal(signal.SIGSTOP)
        time.sleep(15)
        for worker in paused_workers:
            worker.send_signal(signal.SIGCONT)
            time.sleep(0 if is_control else 0.9)
        require_value(wait_until(lambda: cluster.count_workers("ALIVE") == 8, 10), "8 workers are ALIVE")
        time.sleep(3)
        silent_worker.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        wait_until(lambda: cluster.get_worker_states()[silent_worker.node_id] != "ALIVE", 30)
        elapsed_seconds = time.monotonic() - start_time
        return elapsed_seconds < 6, "SUSPECT within 6 s", f"{elapsed_seconds:.1f} s"


run_script(check_suspect_timeout)
