"""A program that was compiled against 272d3c3b and constructs a TaskTotals fails with the current keelson-api.

It needs KEELSON_272D and a JDK. --control runs the program with the libraries of 272d3c3b.
"""

import os
import subprocess
from pathlib import Path

from node_support import IS_CONTROL, run_check, support

PROGRAM = """import dev.keelson.api.client.TaskTotals;

public class SumTotals {
  public static void main(String[] arguments) {
    System.out.println(new TaskTotals(TaskTotals.EMPTY.finishedTaskCount() + 3, 0, 0, 0, 0, 0).finishedTaskCount());
  }
}
"""


def get_classpath(launcher):
    return str(Path(launcher).resolve().parent.parent / "lib" / "*")


def check_program(cluster):
    source_path = cluster.directory / "SumTotals.java"
    source_path.write_text(PROGRAM)
    release_classpath = get_classpath(os.environ["KEELSON_272D"])
    support.run_setup_command(["javac", "-proc:none", "-cp", release_classpath, source_path])
    classpath = release_classpath if IS_CONTROL else get_classpath(cluster.launcher)
    result = subprocess.run(["java", "-cp", f"{cluster.directory}:{classpath}", "SumTotals"], text=True, capture_output=True)
    output = (result.stdout + result.stderr).strip()
    return output == "3", "3", output


run_check(check_program)
