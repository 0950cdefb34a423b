"""A real Kubernetes control plane without machines: etcd, the API server, the controllers and the scheduler."""
import contextlib
import json
import os
import secrets
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

SERVER = "https://127.0.0.1:6443"
CONTROLLERS = "statefulset,deployment,replicaset,job,disruption,persistentvolume-binder,serviceaccount,garbagecollector"

Json = dict[str, Any]
T = TypeVar("T")


def create_unverified_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def wait_until(description: str, condition: Callable[[], T | None], timeout_seconds: float = 180) -> T:
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.2)
    return result


class ControlPlane:
    """Sets KUBECONFIG for this process's children."""

    def __init__(self, directory: Path, address: str, cleanup: contextlib.ExitStack) -> None:
        self.directory, self.cleanup = directory, cleanup
        self.token = secrets.token_hex()
        self.context = create_unverified_context()
        key, tokens, config = directory / "accounts.key", directory / "tokens.csv", directory / "kubeconfig"
        subprocess.run(["openssl", "genrsa", "-out", key], check=True, capture_output=True)
        tokens.write_text(f"{self.token},admin,admin,system:masters\n")
        config.touch(0o600)
        config.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "local",
            "clusters": [{"name": "local", "cluster": {"server": SERVER, "insecure-skip-tls-verify": True}}],
            "users": [{"name": "admin", "user": {"token": self.token}}],
            "contexts": [{"name": "local", "context": {"cluster": "local", "user": "admin"}}]}))
        os.environ["KUBECONFIG"] = str(config)
        self.start_server(["etcd", f"--data-dir={directory}/etcd"])
        self.start_server([
            "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={address}", f"--cert-dir={directory}/certificates",
            f"--token-auth-file={tokens}", "--service-account-issuer=local", f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}", "--service-cluster-ip-range=10.96.0.0/24",
            "--disable-admission-plugins=TaintNodesByCondition", "--feature-gates=PodTopologyLabelsAdmission=true"])
        wait_until("the API server", self.is_ready)
        options = [f"--kubeconfig={config}", "--leader-elect=false", "--secure-port=0"]
        self.start_server(["kube-controller-manager", f"--controllers={CONTROLLERS}", *options])
        self.start_server(["kube-scheduler", *options])

    def start_server(self, command: Sequence[str]) -> None:
        with (self.directory / f"{command[0]}.log").open("w") as log:
            process = self.cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.cleanup.callback(process.kill)

    def is_ready(self) -> bool:
        try:
            return bool(self.call_api("GET", "/api/v1/namespaces/default"))
        except urllib.error.URLError:
            return False

    def call_api(self, method: str, path: str, body: Json | None = None) -> Json:
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            SERVER + path, body and json.dumps(body).encode() or None, {"Authorization": f"Bearer {self.token}", "Content-Type": content_type}, method=method)
        with urllib.request.urlopen(request, timeout=30, context=self.context) as response:
            result: Json = json.load(response)
            return result
