# An image and a Helm chart without a container engine

A model tester who evaluated Tenure as a company would found no image, no manifest, no Arm64 libraries, and a `dev` that a container could not publish.

## One published port

| Option | Verdict |
| --- | --- |
| Nodes bind `HOST`, and clients forward through the one that they reach | Works today, but a client first dials the advertised loopback addresses, on its own machine. Puts took up to 4.3 s and a feed starts 2 s late |
| A node that tells clients to treat it as a gateway | A protocol change for one command |
| **A gateway on the base port** | Chosen. No client learns of another address. It costs one JVM. A wildcard bind conflicts with loopback on the same port, so the nodes move 200 ports up. HTTP stays with node 0, because a gateway lacks the status page and certificates |

## One node

Three nodes in one process would write everything three times, and call it one copy. A replica count as a setting would touch all of placement.
Instead a cluster created with one node assigns each partition to that node alone, and plans nothing afterwards. The commit path needed no change: it already waits for "all required streams", which are none.
Seven conditions changed, each on `assigned.size() == 1`, which no other cluster has. `init` still refuses one node. `factory` at 1,780 operations/s held every promise that it tests, and a forced recovery after a wiped disk served again. The simulator has no such cluster.

## The image

| Option | Verdict |
| --- | --- |
| Jib, buildah | They need a base image, and so a registry |
| debootstrap and jlink | Needs root, and an Arm64 JDK to link from |
| **`mmdebstrap --variant=extract` with Debian 13's JRE** | Chosen. It runs no package script, so it needs neither root nor emulation: 60 to 70 s for both architectures, 176 MiB each |

umoci writes no index of several architectures, so the script writes the layout itself, and skopeo and umoci read it in the check.

- The AOT cache held 559 compiled adapters, which are code for the building CPU. `create-cache` now leaves them out. No crash was seen; only one CPU type was at hand.
- Node heaps already followed the cgroup. Those of managers (512 MiB), gateways (1 GiB) and `dev` (1.5 GiB a node) did not.
- Wrong guess: RocksDB would need its 92 MB jar. The `linux64` classifier has Arm64 too, and only the unpack filter lacked it.

## The chart

| Question | Rejected | Chosen |
| --- | --- | --- |
| Zones | A StatefulSet per zone: `helm upgrade` would restart one node in each at once, and no budget covers updates. An init container that reads its Node needs a cluster role | One StatefulSet, and the zone label that the API server copies to the pod |
| `init` | A post-install hook: `--wait` runs it only after pods are ready, which needs `init` | A Job named by its hash |
| Readiness | `/readyz` passes on registration. "All my replicas are in sync" would empty the Service during a rebuild. A `preStop` wait has a deadline, and hangs an uninstall. `status --wait` asks every node from every node | `/syncz`, from the node's own map: strict until it first passes, and afterwards it fails only on the first awaited node |

`/syncz` does not see history that is copied to a node after its first pass. An eviction of the one unready node is allowed, although it may be in sync elsewhere.

## Measured

`.ci/check-chart IMAGE`, `factory` at 3,500 operations/s, 11 restarts at new addresses, a busy shared machine, one run each:

| The client's DNS cache | Failed calls | Longest stall |
| --- | --- | --- |
| 30 s, the JVM's default | 0 | 2,331 ms |
| 1 s | 0 | 435 ms |

A library cannot change that cache for its application, so the docs name the option.

## Arm64

The `arm64` image booted as the initial file system of Debian's kernel 6.12 under `qemu-system-aarch64`. A node mapped all four native libraries, served over TLS, and kept its keys through a restart.
Under `lock run` as user 10001, a traced shell ran a set-user-ID `id`, which printed 0, so the new restart code works. One `put` could not connect within its timeout, because the emulated JVM took a minute to start.
Emulation on x86-64 has that machine's memory ordering, so nothing has tested the release and acquire in `HashTable`.
