"""Starts a cluster of separate processes on PORT+0..29 and PORT+500..529, and sends HTTP requests to it."""

import atexit
import binascii
import glob
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

CHECKOUT, BASE_PORT = os.path.abspath(sys.argv[1]), int(sys.argv[2])
IS_CONTROL = "--control" in sys.argv[3:]
SOURCE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
TENURE = os.path.join(CHECKOUT, "tenure")
ENDPOINTS = ",".join(f"127.0.0.1:{BASE_PORT + index}" for index in range(3))
MANAGER = f"127.0.0.1:{BASE_PORT + 10}"
GATEWAY_OFFSET = 20
WORK_DIRECTORY = tempfile.mkdtemp(prefix="tenure-case-")

Process = subprocess.Popen[bytes]
Response = tuple[int, dict[str, Any]]
processes: list[Process] = []
os.chdir(WORK_DIRECTORY)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def kill_process(process: Process) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@atexit.register
def stop_processes() -> None:
    for process in processes:
        kill_process(process)
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def start_process(name: str, *arguments: str, heap: str = "400m") -> Process:
    environment = dict(os.environ, TENURE_JAVA_OPTS=f"-Xms64m -Xmx{heap}")
    with open(name + ".log", "ab") as log:
        processes.append(subprocess.Popen([TENURE, *arguments], env=environment, stdin=subprocess.DEVNULL, stdout=log,
                                          stderr=subprocess.STDOUT, start_new_session=True))
    return processes[-1]


def run_cli(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TENURE, *arguments], capture_output=True, text=True, timeout=120, check=False)


def wait_until(predicate: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def is_healthy() -> bool:
    return bool(json.loads(run_cli("status", "--json", "--endpoints", ENDPOINTS).stdout or "{}").get("health") == "healthy")


def find_primary_index(partition: int = 0) -> int:
    output = run_cli("partition", "show", "--partition", str(partition), "--json", "--endpoints", ENDPOINTS).stdout
    match = re.search(r'"primary": ?"node-(\d+)"', output)
    assert match, output
    return int(match.group(1))


def start_node(index: int, *options: str, heap: str = "400m") -> Process:
    return start_process(f"node-{index}", "node", "run", "--name", f"node-{index}", "--host", f"host-{index}", "--data-dir",
                         f"node-{index}", "--listen", f"127.0.0.1:{BASE_PORT + index}", "--managers", MANAGER, *options, heap=heap)


def start_gateway() -> Process:
    gateway = start_process("gateway", "gateway", "run", "--listen", f"127.0.0.1:{BASE_PORT + GATEWAY_OFFSET}", "--endpoints", ENDPOINTS)
    assert wait_until(lambda: send_request(GATEWAY_OFFSET, "GET", "keys/absent")[0] == 404, 30), "the gateway does not serve"
    return gateway


def start_cluster(*node_options: str, partition_count: int = 1, node_count: int = 3, heap: str = "400m") -> list[Process]:
    """Returns the nodes."""
    start_process("manager", "manager", "run", "--data-dir", "manager", "--listen", MANAGER)
    nodes = [start_node(index, *node_options, heap=heap) for index in range(node_count)]
    arguments = ("init", "--managers", MANAGER, "--partitions", str(partition_count), "--nodes", str(node_count))
    assert wait_until(lambda: run_cli(*arguments).returncode == 0, 60), "init failed"
    assert wait_until(is_healthy, 90), "the cluster is not healthy after 90 s"
    return nodes


def send_request(port_offset: int, method: str, path: str, body: dict[str, Any] | str | bytes | None = None,
                 headers: dict[str, str] | None = None, timeout_seconds: float = 30) -> Response:
    """Returns the status and the decoded body, or status 0 without a response. A dict body is sent as JSON."""
    headers = dict(headers or {})
    if isinstance(body, dict):
        body, headers["Content-Type"] = json.dumps(body), "application/json"
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + 500 + port_offset, timeout=timeout_seconds)
    try:
        connection.request(method, "/v1/" + path, body, headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": str(error)}
    finally:
        connection.close()


def start_java(source_name: str, *arguments: str, heap: str = "500m", endpoints: str = ENDPOINTS) -> Process:
    """Runs the file source_name of this directory, with endpoints as its first argument."""
    homes = [os.path.dirname(path) for path in glob.glob("/usr/lib/jvm/*/release") if 'JAVA_VERSION="25' in open(path).read()]
    library_directory = max(glob.glob(CHECKOUT + "/.tenure/build/*/lib"), key=os.path.getmtime)
    pattern = "tenure-(client|protocol|runtime|transport)|netty-(?!tcnative)|slf4j|lz4|jctools|agrona|jspecify"
    jars = [jar for jar in glob.glob(library_directory + "/*.jar") if re.match(pattern, os.path.basename(jar))]
    processes.append(subprocess.Popen(
        [os.path.join(homes[0], "bin", "java"), "-Xmx" + heap, "--enable-native-access=ALL-UNNAMED",
         "--sun-misc-unsafe-memory-access=allow", "-Dslf4j.internal.verbosity=ERROR", "-cp", ":".join(jars),
         os.path.join(SOURCE_DIRECTORY, source_name), endpoints, *arguments], start_new_session=True))
    return processes[-1]


def read_java_verdict(process: Process, timeout_seconds: float = 200) -> str | None:
    """The Java program exits with 0 for the right behavior, and with 10 if the bug showed."""
    exit_code = process.wait(timeout_seconds)
    assert exit_code in (0, 10), f"the Java program exited with code {exit_code}"
    return "see the output above" if exit_code else None


def run_case(find_violation: Callable[[], str | None]) -> NoReturn:
    """find_violation returns a description of the wrong behavior, or None."""
    try:
        violation = find_violation()
    except Exception:
        traceback.print_exc()
        print("ERROR the script failed")
        sys.exit(2)
    print("FAIL " + violation if violation else "PASS")
    sys.exit(1 if violation else 0)


def create_tag(partition: int, partition_count: int) -> str:
    """Returns a hash tag of partition, with its braces."""
    names = (f"job-{index}" for index in itertools.count())
    return f"{{{next(name for name in names if binascii.crc_hqx(name.encode(), 0) % 16384 * partition_count // 16384 == partition)}}}"
