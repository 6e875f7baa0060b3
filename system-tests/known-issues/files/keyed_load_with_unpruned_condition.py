"""inputs-1: a keyed load takes its key before the upload if its condition on a partition or a file name prunes no file.

TRIGGER=like|date|timestamp selects the condition. --control uses an equality that prunes files.
"""

import os

from harness.cluster import Cluster
from harness.scenario import run_scenario
from harness.tables import format_delta_options, format_options, read_delta_rows

# The declared type of the partition column, and the condition.
CASES = {
    "like": ("DATE", "file_name LIKE 'scans-2027-01-04%'"),
    "date": ("VARCHAR", "day = DATE '2027-01-04'"),
    "timestamp": ("DATE", "day >= TIMESTAMP '2027-01-04 00:00:00'"),
}


def check_load_waits_for_upload(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    day_type, condition = ("DATE", "day = DATE '2027-01-04'") if is_control else CASES[os.environ.get("TRIGGER", "like")]
    landing_directory, table_directory = environment.directory / "landing", environment.directory / "scans"

    def upload_file(day, parcel):
        (landing_directory / f"day={day}").mkdir(parents=True)
        (landing_directory / f"day={day}" / f"scans-{day}.csv").write_text(f"parcel\n{parcel}\n")

    options = format_options({"connector": "filesystem", "path": landing_directory, "format": "csv", "csv.header": "true"})
    script = f"""SET 'batch.load-key' = 'scans-2027-01-04';
        CREATE TABLE landing (parcel INT, day {day_type}, file_name VARCHAR METADATA FROM 'file.name') {options};
        CREATE TABLE scans (parcel INT) {format_delta_options(table_directory)};
        INSERT INTO scans SELECT parcel FROM landing WHERE {condition}"""
    upload_file("2027-01-03", 3)
    is_refused = cluster.is_refused(script)
    upload_file("2027-01-04", 4)
    cluster.run_job(script)
    rows = read_delta_rows(table_directory)
    return rows == [{"parcel": 4}], "parcel 4 after the upload", f"{rows}; the first load was {'refused' if is_refused else 'successful'}"


run_scenario(check_load_waits_for_upload)
