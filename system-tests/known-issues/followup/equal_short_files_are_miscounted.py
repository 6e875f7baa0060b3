"""Equal short files in a monitored directory are lost or counted twice.

TRIGGER=archive (default): three equal files arrive with one preserved modification time, as from tar or unzip.
They are deleted 10 s after their arrival. With --control, their modification times differ.
TRIGGER=names: like archive, with words as file names and source.on-repeated-text = read.
TRIGGER=move: one of two equal files moves to another partition directory, by a copy and a deletion 1 s later.
With --control, the directory names have no `=`.
"""

import os
import shutil
import time

from node_support import IS_CONTROL, run_check, support
from stream_fixture import StreamFixture, declare_sink

USES_NAMES = os.environ.get("TRIGGER") == "names"
FILE_STEMS = ("hamburg", "berlin", "munich") if USES_NAMES else ("1", "2", "3")
ROWS = [{"id": 1}, {"id": 2}]


def check_row_count(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    prefix = "state=" if os.environ.get("TRIGGER") == "move" and not IS_CONTROL else ""
    source_directory, target_directory = (stream.directory / "events" / (prefix + name) for name in ("new", "done"))
    source_directory.mkdir()
    target_directory.mkdir()
    stream.write_file(source_directory / "0.json", [{"id": 0}])
    declaration = support.declare_monitored_events("id INT")
    if USES_NAMES:
        declaration = declaration.replace("WITH (", "WITH ('source.on-repeated-text' = 'read', ")
    stream.submit_script(declaration + declare_sink("id INT") + "INSERT INTO sink SELECT id FROM events")
    stream.wait_for_counter("eventCount", 1)
    if os.environ.get("TRIGGER") == "move":
        expected_count = 5
        for index in (1, 2):
            stream.write_file(source_directory / f"{FILE_STEMS[index - 1]}.json", ROWS)
            stream.wait_for_counter("eventCount", 1 + 2 * index)
        shutil.copyfile(source_directory / "2.json", target_directory / "2.json")
        time.sleep(1)
        (source_directory / "2.json").unlink()
        time.sleep(8)
    else:
        expected_count = 7
        archive_seconds = int(time.time()) - 100
        for index in (1, 2, 3):
            stream.write_file("extracted.json", ROWS)
            os.utime(stream.directory / "extracted.json", (archive_seconds, archive_seconds + (index if IS_CONTROL else 0)))
            (stream.directory / "extracted.json").rename(source_directory / f"{FILE_STEMS[index - 1]}.json")
            time.sleep(1)
        time.sleep(7)
        for index in (1, 2, 3):
            (source_directory / f"{FILE_STEMS[index - 1]}.json").unlink()
            time.sleep(1)
        time.sleep(60)
    actual = len(stream.read_rows()), stream.describe_job()
    return actual == (expected_count, "RUNNING"), (expected_count, "RUNNING"), actual


run_check(check_row_count)
