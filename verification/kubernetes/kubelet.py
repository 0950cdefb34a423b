"""Stands in for the kubelets, the volume provisioner and the DNS server. It supports only what the chart's pods use."""
import base64
import contextlib
import os
import re
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from container import Image, Limits, Sandbox
from control_plane import ControlPlane, Json, create_unverified_context

NAMESPACE = "tenure"
API = f"/api/v1/namespaces/{NAMESPACE}"
DOMAIN = f"{NAMESPACE}.svc.cluster.local"
HOSTS_FILE_BYTES = 4096
UNITS = {"": 1, "m": 0.001, "Mi": 1 << 20, "Gi": 1 << 30}


def parse_quantity(text: str) -> float:
    number = text.rstrip("mMGi")
    return float(number) * UNITS[text.removeprefix(number)]


def is_ready(pod: Json) -> bool:
    conditions = pod["status"].get("conditions", [])
    return "deletionTimestamp" not in pod["metadata"] and any(entry["type"] == "Ready" and entry["status"] == "True" for entry in conditions)


class Kubelet:
    def __init__(self, control_plane: ControlPlane, image: Image, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.api, self.image, self.directory = control_plane, image, directory
        self.hosts_file = directory / "hosts"
        self.hosts_file.touch(0o644)
        self.stopped = threading.Event()
        self.runners_by_uid: dict[str, PodRunner] = {}
        self.errors: list[str] = []
        thread = threading.Thread(target=self.synchronize_pods)
        thread.start()
        cleanup.callback(thread.join)
        cleanup.callback(self.stopped.set)

    def add_machine(self, name: str, zone: str) -> None:
        capacity = {"cpu": "8", "memory": "32Gi", "pods": "110"}
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        self.api.call_api("POST", "/api/v1/nodes", {
            "metadata": {"name": name, "labels": labels},
            "status": {"capacity": capacity, "allocatable": capacity, "conditions": [{"type": "Ready", "status": "True"}]}})

    def add_volume(self, name: str) -> None:
        self.api.call_api("POST", "/api/v1/persistentvolumes", {
            "metadata": {"name": name},
            "spec": {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": str(self.directory / name)}}})

    def list_pods(self, component: str | None = None) -> list[Json]:
        pods: list[Json] = self.api.call_api("GET", f"{API}/pods" + (f"?labelSelector=app.kubernetes.io/component={component}" if component else ""))["items"]
        return pods

    def find_runner(self, pod_name: str) -> "PodRunner":
        return self.runners_by_uid[self.api.call_api("GET", f"{API}/pods/{pod_name}")["metadata"]["uid"]]

    def synchronize_pods(self) -> None:
        try:
            while not self.stopped.wait(0.2):
                pods = {pod["metadata"]["uid"]: pod for pod in self.list_pods() if pod["spec"].get("nodeName")}
                for uid in pods.keys() - self.runners_by_uid.keys():
                    self.runners_by_uid[uid] = PodRunner(self, pods[uid])
                for uid, runner in self.runners_by_uid.items():
                    if uid not in pods or "deletionTimestamp" in pods[uid]["metadata"]:
                        runner.deleted.set()
                self.publish_names([pod for pod in pods.values() if "podIP" in pod["status"]])
        finally:
            for runner in self.runners_by_uid.values():
                runner.deleted.set()
            for runner in self.runners_by_uid.values():
                runner.thread.join()

    def publish_names(self, pods: list[Json]) -> None:
        """Without kube-proxy, a Service's name resolves to its ready pods."""
        lines = ["127.0.0.1 localhost"]
        for service in self.api.call_api("GET", f"{API}/services")["items"]:
            name, spec = service["metadata"]["name"], service["spec"]
            for pod in pods:
                if spec["selector"].items() <= pod["metadata"].get("labels", {}).items() and (is_ready(pod) or spec.get("publishNotReadyAddresses")):
                    lines.append(f"{pod['status']['podIP']} {name}.{DOMAIN}")
                    if pod["spec"].get("subdomain") == name:
                        lines.append(f"{pod['status']['podIP']} {pod['spec']['hostname']}.{name}.{DOMAIN}")
        with self.hosts_file.open("r+b", buffering=0) as file:  # Containers have mounted this inode.
            file.write("\n".join(lines).ljust(HOSTS_FILE_BYTES, "\n").encode())


class PodRunner:
    def __init__(self, kubelet: Kubelet, pod: Json) -> None:
        self.kubelet, self.api, self.pod = kubelet, kubelet.api, pod
        self.name = pod["metadata"]["name"]
        (self.container,) = pod["spec"]["containers"]
        limits = self.container["resources"].get("limits", {})
        self.sandbox = Sandbox(kubelet.image, Limits(parse_quantity(limits.get("cpu", "0")), int(parse_quantity(limits.get("memory", "0")))))
        self.log_path = kubelet.directory / f"{self.name}.log"
        self.deleted = threading.Event()
        self.reported_status: tuple[str, bool] | None = None
        self.thread = threading.Thread(target=self.run_pod)
        self.thread.start()

    def run_pod(self) -> None:
        try:
            self.start_container()
            self.supervise_container()
            self.deleted.wait()
            was_running = self.sandbox.get_exit_code() is None
            exit_code = self.sandbox.stop_container(0 if self.kubelet.stopped.is_set() else self.pod["spec"]["terminationGracePeriodSeconds"])
            if was_running and exit_code != 0 and not self.kubelet.stopped.is_set():
                self.kubelet.errors.append(f"{self.name} exited with {exit_code} after SIGTERM")
        except Exception as error:
            self.kubelet.errors.append(f"{self.name}: {error!r}")
        finally:
            self.sandbox.close()
        with contextlib.suppress(urllib.error.HTTPError):
            self.api.call_api("DELETE", f"{API}/pods/{self.name}", {"gracePeriodSeconds": 0, "preconditions": {"uid": self.pod["metadata"]["uid"]}})

    def start_container(self) -> None:
        environment = {entry["name"]: entry["value"] if "value" in entry else self.read_field(entry["valueFrom"]["fieldRef"]["fieldPath"]) for entry in self.container.get("env", [])}
        config = self.kubelet.image.config
        words = self.container.get("command", config["Entrypoint"]) + self.container.get("args", [] if "command" in self.container else config["Cmd"])
        mounts = ["--ro-bind", str(self.kubelet.hosts_file), "/etc/hosts"]
        for mount in self.container.get("volumeMounts", []):
            (volume,) = (volume for volume in self.pod["spec"]["volumes"] if volume["name"] == mount["name"])
            mounts += ["--ro-bind" if mount.get("readOnly") else "--bind", str(self.prepare_volume(volume)), mount["mountPath"]]
        self.report_status("Running", False)
        self.sandbox.start_container([re.sub(r"\$\((\w+)\)", lambda match: environment.get(match[1], match[0]), word) for word in words], environment, mounts, self.log_path)

    def read_field(self, path: str) -> str:
        if label := re.fullmatch(r"metadata\.labels\['(.*)']", path):
            return str(self.pod["metadata"]["labels"].get(label[1], ""))
        section, name = path.split(".")
        return str(self.pod[section][name])

    def prepare_volume(self, volume: Json) -> Path:
        group = self.pod["spec"]["securityContext"]["fsGroup"]
        if claim := volume.get("persistentVolumeClaim"):
            directory = self.kubelet.directory / str(self.api.call_api("GET", f"{API}/persistentvolumeclaims/{claim['claimName']}")["spec"]["volumeName"])
        else:
            directory = self.kubelet.directory / f"{self.name}-{self.sandbox.address}-{volume['name']}"
        directory.mkdir(exist_ok=True)
        os.chown(directory, 0, group)
        directory.chmod(0o2775)
        if secret := volume.get("secret"):
            data = self.api.call_api("GET", f"{API}/secrets/{secret['secretName']}")["data"]
            (directory / "..data").mkdir()
            for item in secret["items"]:
                (directory / item["path"]).symlink_to(f"..data/{item['path']}")
                (directory / item["path"]).write_bytes(base64.b64decode(data[item["key"]]))
                (directory / item["path"]).chmod(secret["defaultMode"])
        return directory

    def supervise_container(self) -> None:
        """Restarts nothing: an exit of a server, or a probe that would cause a restart, is an error."""
        kinds = [kind for kind in ("startupProbe", "livenessProbe", "readinessProbe") if kind in self.container]
        failure_counts, next_times = dict.fromkeys(kinds, 0), dict.fromkeys(kinds, 0.0)
        while not self.deleted.wait(0.1):
            if (exit_code := self.sandbox.get_exit_code()) is not None:
                self.report_status("Failed" if exit_code else "Succeeded", False)
                if exit_code or self.pod["spec"]["restartPolicy"] == "Always":
                    raise RuntimeError(f"exit code {exit_code}")
                return
            for kind in kinds[:1] if "startupProbe" in kinds else kinds:
                probe = self.container[kind]
                if time.monotonic() < next_times[kind]:
                    continue
                next_times[kind] = time.monotonic() + probe["periodSeconds"]
                failure_counts[kind] = 0 if self.send_probe(probe) else failure_counts[kind] + 1
                if failure_counts[kind] >= probe["failureThreshold"] and kind != "readinessProbe":
                    raise RuntimeError(f"{kind} failed")
                if kind == "startupProbe" and not failure_counts[kind]:
                    kinds.remove(kind)
                if kind == "readinessProbe" and not 0 < failure_counts[kind] < probe["failureThreshold"]:
                    self.report_status("Running", not failure_counts[kind])

    def send_probe(self, probe: Json) -> bool:
        request = probe["httpGet"]
        (port,) = (port["containerPort"] for port in self.container["ports"] if port["name"] == request["port"])
        try:
            urllib.request.urlopen(f"{request['scheme'].lower()}://{self.sandbox.address}:{port}{request['path']}", timeout=probe["timeoutSeconds"], context=create_unverified_context()).close()
            return True
        except OSError:
            return False

    def report_status(self, phase: str, ready: bool) -> None:
        if (phase, ready) != self.reported_status:
            self.reported_status = (phase, ready)
            condition = {"type": "Ready", "status": str(ready), "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime())}
            self.api.call_api("PATCH", f"{API}/pods/{self.name}/status", {"status": {"phase": phase, "podIP": self.sandbox.address, "conditions": [condition]}})
