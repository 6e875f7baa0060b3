"""K17: a Java aggregate that grows by 4 MB per row after many small rows exhausts the worker's heap before it is asked for its size.

--control grows by 1 byte per row.
"""

from pathlib import Path

from cluster_support import Cluster, HarnessError, describe_job, format_options, run_scenario

SOURCE = """public class Retain implements dev.keelson.api.function.AggregateFunction {
  private final java.util.List<byte[]> arrays = new java.util.ArrayList<>();
  public void addRow(java.util.List<Object> arguments) { arrays.add(new byte[(Integer) arguments.getFirst()]); }
  public long getRetainedBytes() { return arrays.stream().mapToLong(array -> array.length).sum(); }
  public Integer getResult() { return arrays.size(); }
}"""


def check_heap_is_not_exhausted(environment, is_control):
    cluster, directory = Cluster(environment, slot_count=1), environment.directory
    (directory / "Retain.java").write_text(SOURCE)
    classpath = ":".join(str(jar) for jar in Path(cluster.launcher).parents[1].rglob("*.jar"))
    environment.run_command("javac", "-proc:none", "-cp", classpath, directory / "Retain.java")
    environment.run_command("jar", "cf", directory / "retain.jar", "-C", directory, "Retain.class")
    job = cluster.wait_for_nodes().wait_for_job(cluster.submit_job(f"""
        ADD JAR 'retain.jar'; CREATE FUNCTION retain_bytes AS 'Retain';
        CREATE TABLE r {format_options({'connector': 'range', 'end': 11_000})};
        SELECT retain_bytes(IF(id < 10000, 1, {1 if is_control else 4_000_000})) FROM r"""))
    is_heap_exhausted = "OutOfMemoryError" in describe_job(job)
    if not is_heap_exhausted and job["state"] != "SUCCEEDED" and (job["error"] or {}).get("code") != "OUT_OF_MEMORY":
        raise HarnessError(f"expected SUCCEEDED or OUT_OF_MEMORY, got {describe_job(job)}")
    return not is_heap_exhausted, "a result or a refused reservation", describe_job(job)


run_scenario(check_heap_is_not_exhausted)
