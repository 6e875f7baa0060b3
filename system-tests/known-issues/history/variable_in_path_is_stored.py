"""clients-20: the value of an environment variable in a sink's path is stored in the master log.

In the control run, the path has no variable.
"""

import os

from cluster_support import format_delta_options, run_scenario

DIRECTORY_NAME = "TestDirectory4711"


def check_behavior(environment, is_control):
    launcher, cluster_directory = os.environ["KEELSON"], environment.directory / "cluster"
    try:
        environment.run_command("env", f"TABLE_DIRECTORY={DIRECTORY_NAME}", launcher, "cluster", "start", "--cluster", cluster_directory,
                                "--masters=1", "--workers=1", "--slots=2", "--memory=700m", "--allow-env=TABLE_DIRECTORY")
        path = environment.directory / ("literal" if is_control else "${env:TABLE_DIRECTORY}")
        environment.run_command(launcher, "sql", "--cluster", cluster_directory,
                                "-c", f"CREATE TABLE t {format_delta_options(path)} AS SELECT 1 AS a")
    finally:
        environment.run_command(launcher, "cluster", "stop", "--cluster", cluster_directory)
    file_names = [file.name for file in cluster_directory.glob("nodes/*/raft/**/*")
                  if file.is_file() and DIRECTORY_NAME.encode() in file.read_bytes()]
    return not file_names, "no log file with the variable's value", file_names


run_scenario(check_behavior)
