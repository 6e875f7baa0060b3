"""throttles-4: a keyed load takes its key before the upload of a day that it selects from a view with UNION ALL, which it uses twice.

The control run's view has no UNION ALL.
"""

from harness.cluster import Cluster
from harness.scenario import Environment, run_scenario
from harness.tables import format_delta_options, format_directory_options, read_delta_rows


def check_load_waits_for_upload(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, directory = Cluster(environment), environment.directory

    def upload_day(day: int) -> None:
        for region in ("east", "west"):
            (directory / region / f"day={day}").mkdir(parents=True)
            (directory / region / f"day={day}" / "scans.json").write_text('{"cents": 5}\n')

    script = f"""SET 'batch.load-key' = 'scans-2';
        CREATE TABLE east (cents INT, day BIGINT) PARTITIONED BY (day) {format_directory_options(directory / "east")};
        CREATE TABLE west (cents INT, day BIGINT) PARTITIONED BY (day) {format_directory_options(directory / "west")};
        CREATE VIEW scans AS SELECT * FROM east {"" if is_control else "UNION ALL SELECT * FROM west"};
        CREATE TABLE yesterday {format_delta_options(directory / "yesterday")} AS SELECT * FROM scans WHERE day = 1;
        CREATE TABLE today {format_delta_options(directory / "today")} AS SELECT * FROM scans WHERE day = 2"""
    upload_day(1)
    cluster.wait_for_nodes().is_refused(script)
    upload_day(2)
    cluster.run_job(script)
    row_count, expected = len(read_delta_rows(directory / "today")), 1 if is_control else 2
    return row_count == expected, f"{expected} rows of day 2", row_count


run_scenario(check_load_waits_for_upload)
