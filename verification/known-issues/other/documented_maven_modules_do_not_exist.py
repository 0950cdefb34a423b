#!/usr/bin/env python3
"""docs/getting-started.md gives `mvn install -pl client` and names modules that are "installed in the same way".
Maven must accept each name after -pl. The script runs only the validate phase, offline, so it installs nothing.

Usage: documented_maven_modules_do_not_exist.py CHECKOUT BASE_PORT [--control]. The control checks only the names in complete commands.
"""
from pathlib import Path

from lib_cluster import *


def is_module_selectable(module: str) -> bool:
    result = subprocess.run(["mvn", "--offline", "--batch-mode", "validate", "-pl", module, "-am", "-Dquick"], cwd=CHECKOUT, capture_output=True, text=True,
                            timeout=40, env=dict(os.environ, JAVA_HOME=find_jdk(), MAVEN_OPTS="-Xmx300m"))
    if "Could not find the selected project" in result.stdout + result.stderr:
        return False
    check_result(result)
    return True


def find_violation() -> str | None:
    text = Path(CHECKOUT, "docs/getting-started.md").read_text()
    modules = re.findall(r"mvn install -pl (\S+)", text)
    assert modules, "the page has no `mvn install -pl` command"
    if not IS_CONTROL:
        for sentence in re.findall(r"The modules (.*) are installed in the same way", text):
            modules += re.findall(r"`([^`]+)`", sentence)
    unknown_modules = [module for module in modules if not is_module_selectable(module)]
    return f"Maven does not find the modules {unknown_modules}" if unknown_modules else None


run_case(find_violation)
