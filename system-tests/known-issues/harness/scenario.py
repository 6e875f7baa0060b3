"""Runs one scenario in a temporary directory. TEST_PORT_RANGE (FIRST-LAST) restricts its ports, and TEST_KEEP_DIRECTORY=1 keeps the directory."""

import argparse
import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

HOST = "127.0.0.1"


class HarnessError(Exception):
    """A prerequisite of the scenario failed."""


def poll_until(get_value, timeout_seconds, interval_seconds=0.1):
    """Returns the first true result of get_value, or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return value


def wait_until(get_value, description, timeout_seconds=90, interval_seconds=0.1):
    if not (value := poll_until(get_value, timeout_seconds, interval_seconds)):
        raise HarnessError(f"timeout after {timeout_seconds} s waiting for {description}")
    return value


class Environment:
    """Owns the temporary directory, the ports and the child processes of one run."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="keelson-"))
        self.directory.chmod(0o755)
        self.exit_stack = contextlib.ExitStack()
        self.allocated_ports = set()

    def allocate_port(self):
        first_port, last_port = map(int, os.environ.get("TEST_PORT_RANGE", "0-0").split("-"))
        for _ in range(1000):
            with contextlib.suppress(OSError), socket.create_server((HOST, random.SystemRandom().randint(first_port, last_port))) as listener:
                if (port := listener.getsockname()[1]) not in self.allocated_ports:
                    self.allocated_ports.add(port)
                    return port
        raise HarnessError(f"no free port from {first_port} to {last_port}")

    def start_process(self, name, command, stop_signal=signal.SIGKILL, **options):
        with (self.directory / f"{name}.log").open("a") as log_file:
            process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file,
                                       cwd=self.directory, **options)
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(process.send_signal, stop_signal)
        return process

    def run_command(self, *command, **options):
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=180, cwd=self.directory, **options)
        if result.returncode:
            raise HarnessError(f"{command[0]} exited with {result.returncode}: {result.stderr[-800:]}")
        return result.stdout

    def release_resources(self):
        self.exit_stack.close()
        if not os.environ.get("TEST_KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(check_behavior):
    """Runs check_behavior(environment, is_control), which returns (is_correct, expected, actual), and exits with 0, 1 or 2."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_known_args()[0].control
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    environment = Environment()
    try:
        is_correct, expected, actual = check_behavior(environment, is_control)
        exit_status, last_line = int(not is_correct), f"{'PASS' if is_correct else 'FAIL'} expected: {expected}; actual: {actual}"
    except Exception as error:
        traceback.print_exc()
        exit_status, last_line = 2, f"ERROR {error!r}"
    finally:
        environment.release_resources()
    print(last_line.replace(str(environment.directory), "$DIRECTORY").replace("\n", " "), flush=True)
    os._exit(exit_status)
