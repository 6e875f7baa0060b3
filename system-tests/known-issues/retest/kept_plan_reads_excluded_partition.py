"""An unchanged script of 272d3c3b must resume, although a partition that its filter excludes has an older format.

With --control, that partition has the current format.
"""

from edit_support import SETTINGS, declare_totals, resume_stream, run_stream
from node_support import IS_CONTROL, run_check, support
from upgrade_support import start_release

SCRIPT = f"""{SETTINGS} {support.declare_monitored_events('depot BIGINT, weight BIGINT')} {declare_totals()}
    CREATE TABLE rates (depot BIGINT, cents BIGINT, rate_year INT) PARTITIONED BY (rate_year) {support.format_file_options('rates', 'json')};
    SET 'stream.snapshot-tables' = 'rates';
    INSERT INTO totals SELECT depot, SUM(weight * cents) FROM events JOIN rates USING (depot)
    WHERE rate_year = 2027 AND cents / 100. >= 1 GROUP BY depot HAVING SUM(weight) / 100. >= 0"""


def check_resume(cluster):
    start_release(cluster, "KEELSON_272D")
    for year, cents in ((2020, 100 if IS_CONTROL else '"1 EUR"'), (2027, 200)):
        directory = cluster.directory / f"rates/rate_year={year}"
        directory.mkdir(parents=True)
        (directory / "rates.json").write_text(f'{{"depot":1,"cents":{cents}}}\n')
    cluster.write_events([dict(depot=1, weight=1)])
    job_id = run_stream(cluster, SCRIPT, 1)
    start_release(cluster, "KEELSON")
    cluster.write_events([dict(depot=1, weight=10)])
    result = resume_stream(cluster, SCRIPT, job_id, 2)
    return result == [(1, 2200)], [(1, 2200)], result


run_check(check_resume)
