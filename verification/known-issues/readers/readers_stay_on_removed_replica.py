#!/usr/bin/env python3
"""node-0 loses only its connection to the manager. The operator adds a node and drains node-0, which takes minutes
at the configured rebuild rate. Watches and feed readers that were attached to the replicas that have already moved must deliver later puts within 30 s (W1, F1).

Usage: readers_stay_on_removed_replica.py CHECKOUT BASE_PORT [--control] (ports BASE_PORT+0..10, +110 and +500..510)
With --control node-0 keeps its connection to the manager.
"""
import binascii
import itertools
from lib_cluster import *

PARTITION_COUNT, CLIENT_COUNT = 16, 6
NODE_OPTIONS = ("--set", "rebuild_bytes_per_second=256KiB")
subprocess.run(["cc", "-shared", "-fPIC", "-o", "redirect_connect.so", SCRIPT_DIRECTORY + "/redirect_connect.c"], check=True)
proxy = start_process("proxy", [sys.executable, SCRIPT_DIRECTORY + "/lib_delay_proxy.py", str(BASE_PORT + 110), str(BASE_PORT + 10), "0"])
start_manager()
os.environ.update(LD_PRELOAD=WORK_DIRECTORY + "/redirect_connect.so", REDIRECTED_PORTS=f",{BASE_PORT + 10},")
start_node(0, *NODE_OPTIONS)
del os.environ["LD_PRELOAD"], os.environ["REDIRECTED_PORTS"]
for node_index in (1, 2):
    start_node(node_index, *NODE_OPTIONS)
assert run_cli("init", "--managers", MANAGER, "--partitions", PARTITION_COUNT, "--nodes", 3).returncode == 0
wait_until_healthy()


def find_tag(partition: int) -> str:
    return next(tag for tag in (f"job-{index}" for index in itertools.count())
                if binascii.crc_hqx(tag.encode(), 0) % 16384 * PARTITION_COUNT // 16384 == partition)


def get_current_status() -> dict:
    return json.loads(run_cli("status", "--json", "--endpoints", f"127.0.0.1:{BASE_PORT + 1}").stdout)


def count_replicas(node_name: str) -> int:
    return next(node["replicas"] for node in get_current_status()["nodes"] if node["name"] == node_name)


for partition in range(PARTITION_COUNT):
    for value_index in range(6):
        put_key(f"{{{find_tag(partition)}}}/data-{value_index}", os.urandom(500_000))
client = start_java_body("""
  List<String> keys = Arrays.stream(arguments[1].split(",")).map(tag -> "{" + tag + "}/state").toList();
  TenureClient writer = TenureClient.connect(endpoints);
  keys.forEach(key -> writer.put(key, "running"));
  Map<String, Set<String>> missingKeysByReader = new ConcurrentSkipListMap<>();
  for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
    TenureClient client = TenureClient.connect(endpoints);
    Map<String, FeedReader> readers = new TreeMap<>(Map.of("feed-" + index, client.openFeed(FeedOptions.fromLatest())));
    missingKeysByReader.put("feed-" + index, new ConcurrentSkipListSet<>(keys));
    for (String key : keys) {
      readers.put("watch-" + index + key, client.watch(WatchOptions.key(key)));
      missingKeysByReader.put("watch-" + index + key, new ConcurrentSkipListSet<>(Set.of(key)));
    }
    readers.forEach((name, reader) -> Thread.ofPlatform().daemon().start(() -> {
      while (true) reader.poll(ofSeconds(1)).ifPresent(batch -> batch.changes().stream()
          .filter(change -> change.valueAsString().equals("cancelled")).forEach(change -> missingKeysByReader.get(name).remove(change.key())));
    }));
  }
  Thread.sleep(2000);
  System.out.println("READY");
  System.in.read();
  keys.forEach(key -> writer.put(key, "cancelled"));
  for (int phase = 0; phase < 2; phase++) {
    long deadlineNanos = System.nanoTime() + 30_000_000_000L;
    while (System.nanoTime() < deadlineNanos && !missingKeysByReader.values().stream().allMatch(Set::isEmpty)) Thread.sleep(100);
    System.out.println("stale: " + missingKeysByReader.entrySet().stream().filter(entry -> !entry.getValue().isEmpty()).toList());
  }""", ",".join(map(find_tag, range(PARTITION_COUNT))), CLIENT_COUNT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert client.stdout.readline().strip() == "READY"
if not IS_CONTROL:
    kill_process(proxy)
time.sleep(5)
start_node(3, *NODE_OPTIONS)
assert wait_until(lambda: run_cli("node", "drain", "node-0", "--endpoints", f"127.0.0.1:{BASE_PORT + 1}").returncode == 0, 60), "the drain was refused"
assert wait_until(lambda: count_replicas("node-0") <= PARTITION_COUNT - 3, 150, 1), get_current_status()
print(run_cli("status", "--endpoints", f"127.0.0.1:{BASE_PORT + 1}").stdout)
client.stdin.write("\n")
client.stdin.flush()
result = client.stdout.readline()
assert "stale" in result, "the client has failed"
print("30 s after the puts:", result, end="")
if not IS_CONTROL:
    start_process("proxy", [sys.executable, SCRIPT_DIRECTORY + "/lib_delay_proxy.py", str(BASE_PORT + 110), str(BASE_PORT + 10), "0"])
print("after the connection is repaired:", client.stdout.readline(), end="")
exit_with_verdict([] if "stale: []" in result else ["30 s after acknowledged puts, readers still wait on a removed replica, without an error"],
                  "every reader delivered the puts")
