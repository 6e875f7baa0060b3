"""A resume refuses an edit of only an output expression as a changed condition.

The edit adds another column of a joined table, and an unchanged condition uses a column of that table.
With --control, the script has no condition.
"""

from node_support import IS_CONTROL, run_check
from stream_fixture import StreamFixture, SubmissionRefused, create_charges, create_depots, format_totals_script

TEMPLATE = """SELECT depot, {} FROM totals
    LEFT JOIN (SELECT id, MAX(rate) AS rate, MAX(fee) AS fee FROM depots GROUP BY id) ON depot = id
    """ + ("" if IS_CONTROL else "WHERE cents * rate > 0")


def check_resume(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    stream.write_file("depots.json", create_depots(1, 2, 3))
    stream.submit_script(format_totals_script(TEMPLATE.format("cents * rate")))
    stream.commit_events(create_charges(10))
    stream.stop_job()
    expected = [(1, 115), (2, 130), (3, 145)]
    try:
        stream.submit_script(format_totals_script(TEMPLATE.format("cents * rate + fee")))
    except SubmissionRefused as refusal:
        return False, expected, refusal
    stream.commit_events(create_charges(5))
    return stream.read_rows() == expected, expected, stream.read_rows()


run_check(check_resume)
