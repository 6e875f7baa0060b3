"""A resume refuses an edit of only an output expression as a changed condition.

The edit adds another column of a joined table that ROW_NUMBER deduplicates.
With --control, GROUP BY deduplicates it.
"""

from node_support import IS_CONTROL, run_check
from stream_fixture import StreamFixture, SubmissionRefused, create_charges, create_depots, format_totals_script

DEPOTS = ("SELECT id, MAX(fee) AS fee FROM depots GROUP BY id" if IS_CONTROL
          else "SELECT * FROM depots QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY rate) = 1")
TEMPLATE = f"SELECT depot, {{}} FROM totals JOIN ({DEPOTS}) ON depot = id"


def check_resume(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    stream.write_file("depots.json", create_depots(1, 2, 3))
    stream.submit_script(format_totals_script(TEMPLATE.format("cents")))
    stream.commit_events(create_charges(10))
    stream.stop_job()
    expected = [(1, 115), (2, 115), (3, 115)]
    try:
        stream.submit_script(format_totals_script(TEMPLATE.format("cents + fee")))
    except SubmissionRefused as refusal:
        return False, expected, refusal
    stream.commit_events(create_charges(5))
    return stream.read_rows() == expected, expected, stream.read_rows()


run_check(check_resume)
