"""Incidents of certificates and access files."""

import shutil

from .cluster import Cluster


def drill_security_files(cluster: Cluster) -> None:
    cluster.start(secure=True)
    source = cluster.directory / "security"

    def install_file(source_name: str, target_name: str, hosts: str) -> None:
        for host in hosts:
            shutil.copy(source / source_name, cluster.directory / host / "security" / target_name)

    def install_certificate(label: str, *options: str) -> None:
        cluster.run(
            "security",
            "certificate",
            label,
            "--kind",
            "node",
            "--hosts",
            "127.0.0.1",
            "--security-dir",
            source,
            *options,
        )
        install_file(f"{label}.pem", "node.pem", "c")

    install_certificate("expiring", "--valid-for", "10d")
    cluster.wait_for_alert("TenureCertificateExpiring")
    install_certificate("renewed")
    cluster.check_recovery("TenureCertificateExpiring")

    (cluster.directory / "c/security/access.yaml").write_text("roles: {}\nprincipals:\n\tshop: {}\n")
    cluster.wait_for_alert("TenureSecurityFileInvalid")
    cluster.wait_for_status("line 3")
    install_file("access.yaml", "access.yaml", "c")
    cluster.run("security", "check", "--security-dir", source)
    cluster.check_recovery("TenureSecurityFileInvalid")

    cluster.run("security", "role", "orders", "--read", "order/", "--security-dir", source)
    install_file("access.yaml", "access.yaml", "a")
    cluster.wait_for_alert("TenureAccessFilesDiffer")
    cluster.wait_for_status("different versions of access.yaml")
    install_file("access.yaml", "access.yaml", "bc")
    cluster.check_recovery("TenureAccessFilesDiffer")
