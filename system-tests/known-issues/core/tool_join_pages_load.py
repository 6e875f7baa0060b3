"""Runs tool_fault_load.py with joins that are planned with pages, and logs whether each job had a `join pages` stage."""

import tool_fault_load
from batch_cluster import TERMINAL_STATES, Cluster, run_script

PROBE = "(" + " UNION ALL ".join(f"SELECT id, v, (k3 + k1 * {index}) % 1300000 k3 FROM f" for index in range(4)) + ") f"
BUILD = "(SELECT k, NULLIF(g, 5) g, w FROM p WHERE g < 900 UNION ALL SELECT k + 1200000, g, -w FROM p WHERE g < 800) p"
tool_fault_load.REPEATED_QUERIES = {}
tool_fault_load.QUERIES = {
    "inner": f"SELECT p.g % 30 a, COUNT(*) b, SUM(f.v + p.w) c, MAX(f.id) d FROM {PROBE} JOIN {BUILD} ON f.k3 = p.k GROUP BY 1",
    "left": f"""SELECT p.g % 30 a, COUNT(*) b, SUM(p.w) c, SUM(p.k) d FROM {PROBE} LEFT JOIN {BUILD}
        ON f.k3 = p.k AND f.v > p.w GROUP BY 1""",
    "anti": f"""SELECT v % 30 a, COUNT(*) b, SUM(k3) c, MAX(id) d FROM {PROBE}
        WHERE NOT EXISTS (SELECT 1 FROM {BUILD} WHERE p.k = f.k3 AND p.g > f.v) GROUP BY 1""",
    "two_keys": f"""SELECT p.g % 30 a, COUNT(*) b, SUM(f.v + p.w) c, SUM(p.x * p.y) d FROM {PROBE}
        JOIN (SELECT k % 7 - 3 x, CAST((k - k % 7) / 7 AS BIGINT) - 5000 y, g, w FROM {BUILD}) p
        ON f.k3 % 250000 - 6000 = p.y AND f.v % 9 - 4 = p.x GROUP BY 1""",
    "repeated_key": f"""SELECT p.g % 30 a, COUNT(*) b, SUM(f.v + p.w) c, MAX(f.id) d FROM {PROBE}
        JOIN (SELECT CASE WHEN k % 300001 = 17 THEN k + 1 ELSE k END k, g, w FROM {BUILD}) p ON f.k3 = p.k GROUP BY 1""",
}


class ReportingCluster(Cluster):
    def wait_for_job(self, job_id, timeout_seconds):
        status = super().wait_for_job(job_id, timeout_seconds)
        if status["state"] in TERMINAL_STATES:
            print(f"{job_id} has pages: {any('join pages' in stage['name'] for stage in status['stages'])}", flush=True)
        return status


tool_fault_load.Cluster = ReportingCluster
run_script(tool_fault_load.check_fault_load)
