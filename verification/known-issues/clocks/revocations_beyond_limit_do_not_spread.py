#!/usr/bin/env python3
"""The access file of node-0 revokes 30,000 tokens that the other files lack, and then one more. Another node must refuse that one too.

Usage: revocations_beyond_limit_do_not_spread.py CHECKOUT BASE_PORT [--control]. In the control all files have the 30,000.
"""
from lib_cluster import *


def run_security(*arguments: str) -> str:
    return check_result(run_cli("security", *arguments, "--security-dir", "security")).strip()


def add_revoked_tokens(path: str, count: int) -> None:
    content, match_count = re.subn(r"^revoked_tokens:.*\n", "", open(path).read(), flags=re.MULTILINE)
    assert match_count <= 1, content
    with open(path + ".new", "w") as file:
        file.write(content + "revoked_tokens:\n" + "".join(f'  - "{index:064x}"\n' for index in range(count)))
    os.rename(path + ".new", path)


def find_violation() -> str | None:
    run_security("init", "--hosts", "127.0.0.1")
    token = run_security("token", "leaked", "--role", "admin")
    shutil.copytree("security", "stale-security")
    cluster = Cluster()
    cluster.ca_file, cluster.client_options = "security/ca.pem", ["--ca-file", "security/ca.pem", "--certificate-file", "security/admin.pem"]
    for server in cluster.managers + cluster.nodes:
        server.options = ["--security-dir", "security" if server is cluster.nodes[0] else "stale-security"]
    cluster.start()
    for directory in ["security", "stale-security"] if IS_CONTROL else ["security"]:
        add_revoked_tokens(directory + "/access.yaml", 30_000)
    time.sleep(10)  # The managers store them.

    def fetch_status(node: Server) -> int:
        return node.send_request("GET", "/metrics", headers={"Authorization": "Bearer " + token})[0]

    assert fetch_status(cluster.nodes[1]) == 200
    run_security("revoke", "--principal", "leaked")
    assert wait_until(lambda: fetch_status(cluster.nodes[0]) == 401, 30), "node-0 has not loaded its file"
    if wait_until(lambda: fetch_status(cluster.nodes[1]) == 401, 20):
        return None
    return "node-1 accepts the revoked token"


run_case(find_violation)
