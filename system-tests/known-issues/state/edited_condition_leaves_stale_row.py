"""A resume accepts a changed condition on updated rows without stream.resume.allow-stale-rows.

The sink row that fails the new condition keeps an outdated total. TRIGGER=limit (default), key, anti or having selects
the edit. With --control, the script is unchanged.
"""

import os

from node_support import IS_CONTROL, run_check
from stream_fixture import StreamFixture, SubmissionRefused, create_charges, create_depots, format_totals_script

TEMPLATE, ORIGINAL_TEXT, EDITED_TEXT = {
    "limit": ("SELECT * FROM totals WHERE depot IN (SELECT id FROM depots ORDER BY rate LIMIT {})", "3", "2"),
    "key": ("SELECT * FROM totals WHERE depot IN (SELECT {} FROM depots)", "id", "id + 1"),
    "anti": ("SELECT * FROM totals WHERE NOT EXISTS (SELECT 1 FROM depots WHERE id = depot {})", "AND rate > 1", ""),
    "having": ("SELECT depot, SUM(cents) FROM events GROUP BY depot {}", "", "HAVING depot > 1"),
}[os.environ.get("TRIGGER", "limit")]


def check_resume(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    stream.write_file("depots.json", create_depots(1, 2, 3))
    stream.submit_script(format_totals_script(TEMPLATE.format(ORIGINAL_TEXT)))
    stream.commit_events(create_charges(10))
    stream.stop_job()
    expected = "15 cents in every sink row, or a refusal"
    try:
        stream.submit_script(format_totals_script(TEMPLATE.format(ORIGINAL_TEXT if IS_CONTROL else EDITED_TEXT)))
    except SubmissionRefused as refusal:
        return not IS_CONTROL, expected, refusal
    stream.commit_events(create_charges(5))
    rows = stream.read_rows()
    return {cents for _, cents in rows} == {15}, expected, f"{rows}, {stream.describe_job()}"


run_check(check_resume)
