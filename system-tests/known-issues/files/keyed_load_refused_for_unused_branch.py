"""digests-1: a keyed load is refused although its files have arrived, if one of a view's uses selects no file.

The view routes the rows without a day to a second table. --control leaves the second INSERT out.
"""

from harness.cluster import Cluster, RequestRefused
from harness.scenario import Environment, run_scenario
from harness.tables import format_delta_options, format_options, read_delta_rows


def check_load_succeeds(environment: Environment, is_control: bool) -> tuple[bool, str, object]:
    cluster, directory = Cluster(environment).wait_for_nodes(), environment.directory
    (directory / "landing" / "day=2027-01-04").mkdir(parents=True)
    (directory / "landing" / "day=2027-01-04" / "scans.csv").write_text("parcel\n4\n")
    options = format_options({"connector": "filesystem", "path": directory / "landing", "format": "csv", "csv.header": "true"})
    inserts = ";".join(f"""CREATE TABLE {name} (parcel INT) {format_delta_options(directory / name)};
        INSERT INTO {name} SELECT parcel FROM routed WHERE target = '{name}'""" for name in (["scans"] if is_control else ["scans", "rejects"]))
    try:
        cluster.run_job(f"""SET 'batch.load-key' = 'scans-2027-01-04'; CREATE TABLE landing (parcel INT, day DATE) {options};
            CREATE VIEW routed AS SELECT parcel, CASE WHEN day IS NULL THEN 'rejects' ELSE 'scans' END AS target FROM landing; {inserts}""")
    except RequestRefused as error:
        return False, "parcel 4", error
    rows = read_delta_rows(directory / "scans")
    return rows == [{"parcel": 4}], "parcel 4", rows


run_scenario(check_load_succeeds)
