"""The wall clock of a worker is corrected by one step while a Kafka job writes final rows. libfaketime makes the step.

TRIGGER=forward: the clock was 2 minutes behind. Partition 1 gets an event every 10 s, in order and 60 s behind partition 0.
TRIGGER=backward (default): the clock was one hour ahead. With --control, the clock keeps its offset.
"""

import glob

from billing_support import Cluster, KafkaBroker, declare_dead_letters, describe_job, format_delta_options, format_time, os, read_delta_rows, run_scenario, time, wait_until

IS_FORWARD = os.environ.get("TRIGGER", "backward") == "forward"


def set_clock_offset(path, offset_seconds):
    path.with_suffix(".tmp").write_text(f"{offset_seconds:+d}\n")
    path.with_suffix(".tmp").rename(path)


def check_behavior(environment, is_control):
    kafka, offset_path = KafkaBroker(environment), environment.directory / "clock-offset"
    set_clock_offset(offset_path, -120 if IS_FORWARD else 3600)
    cluster = Cluster(environment, worker_count=0)
    cluster.worker_ids.append(cluster.add_node("w0", "worker"))
    cluster.nodes["w0"].variables = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    cluster.start_node("w0")
    cluster.wait_for_nodes()
    kafka.create_topic("scans", 2)
    job_id = cluster.submit_job(f"""{declare_dead_letters()}
        CREATE TABLE scans (cents BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND) {kafka.format_options('scans')};
        CREATE TABLE totals (window_start TIMESTAMP(3), cents BIGINT) {format_delta_options('totals')};
        INSERT INTO totals SELECT window_start, SUM(cents)
        FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(t), INTERVAL '1' SECOND)) GROUP BY window_start;""")

    def produce_events(duration_seconds):
        start_time, next_sparse_time = time.time(), time.time() + 8
        while (now := time.time()) < start_time + duration_seconds:
            kafka.send_events("scans", 0, {"cents": 1, "t": format_time(now - 200)})
            if not IS_FORWARD or now >= next_sparse_time:
                kafka.send_events("scans", 1, {"cents": 1, "t": format_time(now - 260)})
                next_sparse_time += 10
            time.sleep(0.01)

    def count_windows():
        return len(read_delta_rows(environment.directory / "totals"))

    kafka.send_events("scans", 1, {"cents": 1, "t": format_time(time.time() - 260)})
    wait_until(lambda: produce_events(10) or count_windows() > 1, "the first windows", 120, 0)
    if not is_control:
        set_clock_offset(offset_path, 0)
    produce_events(20)
    window_count = count_windows()
    produce_events(40)
    new_window_count, job = count_windows() - window_count, cluster.get_job(job_id)
    reasons = [row["reason"] for row in read_delta_rows(environment.directory / "dead_letters")]
    return new_window_count > 0 and not reasons, "new windows in the last 40 s, and 0 dead letters", (
        f"{new_window_count} new windows, {len(reasons)} dead letters {reasons[:1]}; {describe_job(job)}, "
        f"lag {job['stream']['lagMillis']} ms, {job['stream']['restartCount']} restarts")


run_scenario(check_behavior)
