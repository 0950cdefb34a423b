#!/usr/bin/env python3
"""The reads of node-0's journal directory hang, while its syncs work. The other two replicas have the whole history.
Readers that resume from a saved cursor must catch up within 40 s (F1, F14, R1, R3).

Usage: readers_stay_on_replica_with_hung_reads.py CHECKOUT BASE_PORT [--control]
With --control node-0 is paused instead.
"""
from lib_cluster import *

PARTITION_COUNT, PUT_COUNT, READER_COUNT = 12, 300, 3
subprocess.run(["cc", "-shared", "-fPIC", "-o", "hung_reads.so", SCRIPT_DIRECTORY + "/lib_hung_reads.c"], check=True)
start_manager()
os.environ.update(LD_PRELOAD=WORK_DIRECTORY + "/hung_reads.so", HUNG_READS_FLAG=WORK_DIRECTORY + "/hung",
                  HUNG_READS_DIRECTORY=os.path.realpath(WORK_DIRECTORY) + "/node-0/journal")
faulty_node = start_node(0, "--set", "checkpoint_interval=1s")
del os.environ["LD_PRELOAD"]
for node_index in (1, 2):
    start_node(node_index, "--set", "checkpoint_interval=1s")
assert run_cli("init", "--managers", MANAGER, "--partitions", PARTITION_COUNT, "--nodes", 3).returncode == 0
wait_until_healthy()
cursor = re.findall(r"^id: (\S+)", send_request("GET", "/v1/feed?until_caught_up=true&from=latest")[1], re.M)[-1]
for put_index in range(PUT_COUNT):
    put_key(f"key-{put_index}", os.urandom(50_000).hex())
time.sleep(5)
if IS_CONTROL:
    faulty_node.send_signal(signal.SIGSTOP)
else:
    open("hung", "w").close()
client = start_java_body("""
  TenureClient writer = TenureClient.connect(endpoints);
  List<AtomicInteger> changeCounts = new ArrayList<>();
  for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
    AtomicInteger changeCount = new AtomicInteger();
    changeCounts.add(changeCount);
    FeedReader reader = TenureClient.connect(endpoints).openFeed(FeedOptions.from(FeedCursor.parse(arguments[1])).prefix("key-"));
    Thread.ofPlatform().daemon().start(() -> { while (true) reader.poll(ofSeconds(1)).ifPresent(batch -> changeCount.addAndGet(batch.changes().size())); });
  }
  for (int phase = 0; phase < 2; phase++) {
    long deadlineNanos = System.nanoTime() + 40_000_000_000L;
    for (int index = 0; System.nanoTime() < deadlineNanos && changeCounts.stream().anyMatch(count -> count.get() < Integer.parseInt(arguments[2])); index++) {
      writer.put("other-" + index, "value");
      Thread.sleep(100);
    }
    System.out.println(changeCounts);
    System.in.read();
  }""", cursor, PUT_COUNT, READER_COUNT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
change_counts = json.loads(client.stdout.readline())
print(f"changes of {PUT_COUNT} by reader:", change_counts)
print(run_cli("status", "--endpoints", f"127.0.0.1:{BASE_PORT + 1}").stdout)
if not IS_CONTROL:
    os.unlink("hung")
client.stdin.write("\n")
client.stdin.flush()
print("after the reads resume:", client.stdout.readline(), end="")
exit_with_verdict([f"after 40 s the readers have {change_counts} of {PUT_COUNT} changes, without an error"] if min(change_counts) < PUT_COUNT else [],
                  "every reader caught up")
