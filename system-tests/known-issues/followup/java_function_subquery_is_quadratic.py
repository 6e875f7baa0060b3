"""A Java function with arguments in the select list of a nested or lateral subquery makes the query quadratic.

--control calls ABS instead of the Java identity function.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from query_support import declare_numbers, run_cases

CASES = [
    ("SELECT SUM((SELECT MAX((SELECT copy_value(j.id) FROM t j WHERE j.id = i.id)) FROM t i WHERE i.g = o.g)) FROM t o",
     ["9999800001"]),
    ("SELECT COUNT(*) FROM t o, LATERAL (SELECT copy_value(i.id) AS v FROM t i WHERE i.g = o.g) WHERE v < 3", ["100000"]),
]

with tempfile.TemporaryDirectory() as directory:
    Path(directory, "CopyValue.java").write_text(
        "public class CopyValue implements dev.keelson.api.function.ScalarFunction {"
        " public long evaluate(long value) { return value; } }")
    classpath = Path(os.environ["KEELSON"]).resolve().parents[1] / "lib" / "*"
    for command in (["javac", "-cp", classpath, "CopyValue.java"], ["jar", "cf", "functions.jar", "CopyValue.class"]):
        if subprocess.run(command, cwd=directory).returncode != 0:
            sys.exit(2)
    prefix = f"ADD JAR '{directory}/functions.jar'; CREATE FUNCTION copy_value AS 'CopyValue';" + declare_numbers(100_000)
    run_cases([(prefix + query, prefix + query.replace("copy_value", "ABS"), expected) for query, expected in CASES])
