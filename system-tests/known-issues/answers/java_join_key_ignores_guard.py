"""A Java function in a join equality is called for rows that an earlier conjunct or join excludes.

--control has no text that the function rejects.
"""

from pathlib import Path

from answer_support import IS_CONTROL, compare_rows, run_check, write_files
from support import format_file_options, run_setup_command


def check_rows(cluster):
    write_files(cluster, {
        "ParseId.java": "public final class ParseId implements dev.keelson.api.function.ScalarFunction {"
                        " public int evaluate(String text) { return Integer.parseInt(text); } }",
        "scans.csv": f"number,1\ntext,{2 if IS_CONTROL else 'abc'}\n", "depots.csv": "number,1\n"})
    java_directory = Path(cluster.find_java_executable()).parent
    classpath = Path(cluster.launcher).resolve().parents[1] / "lib" / "*"
    run_setup_command([java_directory / "javac", "-proc:none", "-cp", classpath, "ParseId.java"], cwd=cluster.work_directory)
    run_setup_command([java_directory / "jar", "cf", "functions.jar", "ParseId.class"], cwd=cluster.work_directory)
    declarations = f"""ADD JAR 'functions.jar'; CREATE FUNCTION parse_id AS 'ParseId';
        CREATE TABLE s (kind VARCHAR, code VARCHAR) {format_file_options('scans.csv', 'csv')};
        CREATE TABLE d (kind VARCHAR, id INT) {format_file_options('depots.csv', 'csv')};"""
    for join in ("s LEFT JOIN d ON s.kind = 'number' AND parse_id(s.code) = d.id",
                 "s JOIN d ON s.kind = d.kind WHERE parse_id(s.code) = d.id",
                 "s, d WHERE s.kind = 'number' AND parse_id(s.code) = d.id",
                 "s JOIN d ON s.kind = d.kind WHERE 10 / LENGTH(s.kind) = 1 AND parse_id(s.code) = d.id",
                 "s, d WHERE parse_id(CAST(LENGTH(s.kind) AS VARCHAR)) = 6 AND parse_id(s.code) = d.id"):
        yield compare_rows(cluster.run_sql(f"{declarations} SELECT COUNT(d.id) FROM {join}"), ["1"])


run_check(check_rows)
