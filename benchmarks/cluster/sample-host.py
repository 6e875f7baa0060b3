#!/usr/bin/env python3
"""Prints this host's cumulative CPU, network and disk counters as CSV, with times in milliseconds. profile-job.py reads them."""

import argparse
import os
import time
from pathlib import Path

TICK_MILLIS = 1000 // os.sysconf("SC_CLK_TCK")
COLUMNS = "time,user,kernel,disk_wait,idle,steal,process_user,process_kernel,received_bytes,sent_bytes,disk_read_bytes,disk_written_bytes,probe_micros"


def measure_probe_micros() -> int:
    """Returns the CPU time of a fixed loop, by which the hosts' processors are compared."""
    durations = []
    for _ in range(5):
        start_nanos = time.process_time_ns()
        sum(index * index for index in range(200_000))
        durations.append(time.process_time_ns() - start_nanos)
    return min(durations) // 1000


def read_host_millis() -> list[int]:
    user, nice, system, idle, disk_wait, interrupt, soft_interrupt, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return [TICK_MILLIS * ticks for ticks in (user + nice, system + interrupt + soft_interrupt, disk_wait, idle, steal)]


def read_process_millis(process_id: int) -> list[int]:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return [TICK_MILLIS * int(ticks) for ticks in fields[11:13]]


def read_network_bytes(interface: str) -> list[int]:
    return [int(Path(f"/sys/class/net/{interface}/statistics/{name}").read_text()) for name in ("rx_bytes", "tx_bytes")]


def read_disk_bytes() -> list[int]:
    counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return [1024 * int(counters[name]) for name in ("pgpgin", "pgpgout")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="the network interface that connects the hosts")
    parser.add_argument("process_ids", type=int, nargs="+", help="the nodes or the server of this host; sampling ends with the first to exit")
    parser.add_argument("--interval", type=float, default=0.2, help="the seconds between two samples")
    arguments = parser.parse_args()
    probe_micros = measure_probe_micros()
    print(COLUMNS)
    while True:
        try:
            process_millis = [sum(column) for column in zip(*map(read_process_millis, arguments.process_ids))]
        except (FileNotFoundError, ProcessLookupError):
            return
        print(time.time_ns() // 1_000_000, *read_host_millis(), *process_millis, *read_network_bytes(arguments.interface),
              *read_disk_bytes(), probe_micros, sep=",", flush=True)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
