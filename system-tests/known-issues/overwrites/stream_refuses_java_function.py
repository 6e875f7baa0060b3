"""A stream job must accept a deterministic Java function as the default of LAG. With --exists, it is a key of EXISTS."""

import os
import sys
import tempfile
import traceback
from pathlib import Path

from support import (Cluster, ClusterSize, declare_monitored_events, format_delta_options, require_success,
                     run_setup_command)

SOURCE = """public class Baseline implements dev.keelson.api.function.ScalarFunction {
  private static final java.util.Map<Integer, Integer> AMOUNTS = java.util.Map.of(1, 100);
  public int evaluate(int depot) { return %s; }
}"""
LAG_QUERY = "SELECT id, LAG(amount, 1, {}) OVER (PARTITION BY depot ORDER BY id) FROM events"
EXISTS_QUERY = "SELECT id, amount FROM events WHERE EXISTS (SELECT 1 FROM (VALUES (100)) limits (x) WHERE x = {})"


def check_stream(cluster):
    uses_exists = "--exists" in sys.argv
    directory = cluster.work_directory
    (directory / "Baseline.java").write_text(SOURCE % ("AMOUNTS.get(depot)" if uses_exists else "100 * depot"))
    jdk_directory = Path(os.environ["JAVA_HOME"]) / "bin"
    classpath = Path(cluster.launcher).parents[1] / "lib" / "*"
    run_setup_command([jdk_directory / "javac", "-cp", classpath, "Baseline.java"], cwd=directory)
    run_setup_command([jdk_directory / "jar", "cf", "functions.jar", "Baseline.class"], cwd=directory)
    (directory / "events").mkdir()
    (directory / "events" / "1.json").write_text(
        '{"id": 1, "depot": 1, "amount": 7}\n{"id": 2, "depot": 1, "amount": 9}\n')
    query = (EXISTS_QUERY if uses_exists else LAG_QUERY).format(
        "100 * depot" if "--control" in sys.argv else "baseline(depot)")
    expected_rows = ["1,7", "2,9"] if uses_exists else ["1,100", "2,7"]
    (directory / "job.sql").write_text(f"""
        ADD JAR 'functions.jar'; CREATE FUNCTION baseline AS 'Baseline';
        {declare_monitored_events('id INT, depot INT, amount INT')}
        CREATE TABLE totals (id INT, amount BIGINT, PRIMARY KEY (id) NOT ENFORCED) {format_delta_options('totals')};
        INSERT INTO totals SELECT id, SUM(amount) FROM ({query}) q (id, amount) GROUP BY id""")
    result = cluster.run_command("run", "--detach", "job.sql")
    if result.is_refusal("A stream job"):
        observed = str(result)
    else:
        require_success(result)
        observed = cluster.wait_for_delta_rows("totals", expected_rows)
    print(f"expected: {expected_rows}; observed: {observed}")
    return observed == expected_rows


try:
    with tempfile.TemporaryDirectory(prefix="keelson-overwrites-") as work_directory:
        test_cluster = Cluster(Path(work_directory), ClusterSize())
        try:
            test_cluster.start_processes()
            is_correct = check_stream(test_cluster)
        finally:
            test_cluster.stop_processes()
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(0 if is_correct else 1)
