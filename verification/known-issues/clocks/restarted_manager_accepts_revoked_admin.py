#!/usr/bin/env python3
"""An admin's certificate is revoked in the access file of node-0 only, and all three managers refuse it. All managers are then killed,
and two start again. They have the revocation in their logs, so they must still refuse the certificate.

Usage: restarted_manager_accepts_revoked_admin.py CHECKOUT BASE_PORT [--control]. In the control all three managers start again.
"""
from lib_cluster import *


def run_security(*arguments: str) -> str:
    return check_result(run_cli("security", *arguments, "--security-dir", "security")).strip()


def fetch_metrics_status(server: Server, certificate_file: str) -> int:
    context = ssl.create_default_context(cafile="security/ca.pem")
    context.load_cert_chain(certificate_file)
    connection = http.client.HTTPSConnection("127.0.0.1", server.port + 500, timeout=5, context=context)
    status = server.send_request("GET", "/metrics", connection=connection)[0]
    connection.close()
    return status


def find_violation() -> str | None:
    run_security("init", "--hosts", "127.0.0.1")
    run_security("certificate", "admin", "--output", "leaked.pem")
    serial_number = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", "leaked.pem"], text=True).strip().split("=")[1]
    cluster = Cluster(manager_count=3)
    cluster.ca_file, cluster.client_options = "security/ca.pem", ["--ca-file", "security/ca.pem", "--certificate-file", "security/admin.pem"]
    shutil.copytree("security", "stale-security")
    for server in cluster.managers + cluster.nodes:
        server.options = ["--security-dir", "security" if server is cluster.nodes[0] else "stale-security"]
    cluster.start()

    def fetch_statuses() -> list[int]:
        return [fetch_metrics_status(manager, "leaked.pem") for manager in cluster.managers]

    assert fetch_statuses() == [200] * 3, fetch_statuses()
    run_security("revoke", "--serial-number", serial_number)
    assert wait_until(lambda: fetch_statuses() == [401] * 3, 15), "the revocation has not spread"
    time.sleep(3)
    for manager in cluster.managers:
        manager.kill()
    for manager in cluster.managers[:3 if IS_CONTROL else 2]:
        manager.start()
    manager = cluster.managers[0]
    assert wait_until(lambda: fetch_metrics_status(manager, "security/admin.pem") == 200, 60)
    time.sleep(10)
    status = fetch_metrics_status(manager, "leaked.pem")
    result = run_cli("manager", "declare-lost", cluster.managers[2].address, "--managers", manager.address,
                     "--ca-file", "security/ca.pem", "--certificate-file", "leaked.pem")
    log(f"/metrics: {status}; manager declare-lost: exit {result.returncode}: {result.stdout} {result.stderr}")
    return "the restarted manager accepts the revoked certificate" if status == 200 else None


run_case(find_violation)
