"""A resume accepts a new path for a joined file, and silently keeps the rows of the previous path.

With --control, the resume sets stream.resume.reload-tables.
"""

from node_support import IS_CONTROL, run_check
from stream_fixture import StreamFixture, SubmissionRefused, create_charges, create_depots, format_totals_script

QUERY = """SELECT depot, cents * rate
           FROM totals JOIN (SELECT id, MAX(rate) AS rate FROM depots GROUP BY id) ON depot = id"""


def check_resume(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    stream.write_file("depots.json", create_depots(1, 2))
    stream.write_file("new_depots.json", [depot | {"rate": 100} for depot in create_depots(1, 2, 3)])
    stream.submit_script(format_totals_script(QUERY))
    stream.commit_events(create_charges(10))
    stream.stop_job()
    expected_rows = [(1, 1500), (2, 1500), (3, 1500)]
    expected = f"{expected_rows}, or a refusal"
    try:
        stream.submit_script(format_totals_script(QUERY, "new_depots.json"),
                             {"stream.resume.reload-tables": "true"} if IS_CONTROL else {})
    except SubmissionRefused as refusal:
        return not IS_CONTROL, expected, refusal
    stream.commit_events(create_charges(5))
    return stream.read_rows() == expected_rows, expected, f"{stream.read_rows()}, {stream.describe_job()}"


run_check(check_resume)
