#!/usr/bin/env python3
"""CHANGELOG.md says that a process of an earlier release is refused. `tenure --version` must not print that release's version.

Usage: build_has_version_that_it_refuses.py CHECKOUT BASE_PORT. It starts no cluster and has no control.
"""
from pathlib import Path

from lib_cluster import *


def find_violation() -> str | None:
    refused_versions = re.findall(r"a (\d+\.\d+\.\d+) process is refused", Path(CHECKOUT, "CHANGELOG.md").read_text())
    assert refused_versions, "CHANGELOG.md names no refused version"
    version = check_result(run_cli("--version")).split()[1]
    return f"the build has version {version}, which CHANGELOG.md says it refuses" if version in refused_versions else None


run_case(find_violation)
