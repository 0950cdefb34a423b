# One pool for all tests

## The problem

CI took 20 minutes, so commits went without a full run. No report said where the time went. All figures here are single runs on one machine of 32 cores and 125 GB that ran other builds at the same time.

`mvn verify -Dquick` at 81454e76, at a load average of 15 to 50, took 659 s and 131 CPU-minutes, and had 3,428 tests, of which the Reactive Streams TCK skips 10. So it used 12 of 32 cores.

| Part | Time | Cause |
| --- | --- | --- |
| The chain from `runtime` to `cli` | 275 s | Maven starts a module only after its dependencies' tests. `cli` waited 117 s for one class |
| `verification` | 384 s | Six JVMs in no useful order. The longest class, `ScriptCommandsTest` (171 s), started after 213 s and ran alone at the end |
| Afterwards, in sequence | The rest of the 20 minutes; not measured | The distribution check, and 19 scripts of known issues whose outcome was ignored |

81 classes that run in real time took 1,850 s together, and the 242 others 790 s. After `ScriptCommandsTest` came `BrokenVariantsTest` (169 s), `AdminCommandsTest` (117 s) and `BackupCommandsTest` (102 s).

## Options

| Option | Verdict |
| --- | --- |
| More Surefire forks, and its `balanced` order | Not tried. It keeps the chain, and gives a cluster and a unit test the same share |
| One Surefire run over all modules' test jars | Not tried. It merges the class paths, so the client's tests would run beside gRPC and ZooKeeper, and tests read files relative to their module |
| **A runner on the JUnit launcher, as the last module** | Chosen. Each class keeps its module's class path and directory. Surefire still serves `-Dtest` and `-pl`, so no selection skips tests silently |

A real-time class reserves three CPUs and 9 GiB, because three nodes touch 1.7 GB each. The run below had 53 GB resident when it was sampled.
By the durations above, 32 cores need (3 × 1,850 + 790) ÷ 32 = 200 s for the tests. **That is a calculation: no run on an idle machine was made.**

## The first full run

`.ci/run` at 45e9b5e7, in a new clone and without cached tools, at a load average of 100 to 210 and a low priority, took 1,349 s and 174 CPU-minutes. That time says little, but the steps overlap as intended.

| Step | Time |
| --- | --- |
| `mvn verify`: format, and compilation with Error Prone and NullAway | 281 s |
| `mvn verify`: 330 classes | 1,066 s, of which `BrokenVariantsTest` took 1,058 s |
| Beside these: the launcher's build, the distribution, scripts and links | 93 s, 373 s, 34 s and 2 s |
| The clients' conformance suite, run again alone after another cluster had taken its port | 231 s |

It ran every class of the first run that still existed, and 3,473 tests with the same 10 skips. The commits between the two runs add about 43 tests, by a count in their sources.
Eleven tests failed. Four came from product changes of that hour. Six ran on starved clusters, and passed at a lower load: see [below](#flaky-tests).
The variant "Sole voter runs on an old store" was no longer caught, under Surefire too. Its scenario had one seed, whose schedule had probably shifted. With seeds 1 to 10 it is caught again.

## The fast tier

It has the classes that use no process, socket or real time. Nobody has to tag those: a scan of the constant pools finds them, so a new test cannot be forgotten.
The first version also selected by recorded duration. Recording on a busy machine would then have changed the tier, so five long classes have `@Tag("slow")`.

With three of those still in it, the tier had 2,428 tests, and took 179 s on 16 JVMs at a load average of 70. The whole command took 55 CPU-minutes. I had expected about 10, from the classes' durations.
I suspected the collector and the optimizing compiler, and ran six simulator classes in one JVM with each option, once:

| Options | CPU time | Wall time |
| --- | --- | --- |
| G1, the default | 110 s | 57 s |
| Serial collector | 103 s | 49 s |
| Serial, with C2's thresholds 10 to 20 times higher | 84 s | 72 s |
| Serial, C1 only | 120 s | 120 s |
| The same with huge pages | 114 s | 117 s |

The compiler takes about half of the CPU time, but avoiding it costs wall time. So the pool keeps Surefire's options, and reuses a JVM within a module.

`verification/check-variants` takes 3.5 s, because the catalog needs only the JDK and runs as a source file. It does not show that a variant still compiles or is still caught.

At c9e3229e, all of `.ci/run` took 740 s on the idle 32-core machine, with 4,024 tests: 619 s for `mvn verify` beside the other checks, and then 121 s for the rolling upgrade. At 81454e76 it took 1,244 s, without that upgrade.

## Flaky tests

- **`AdminCommandsTest`.** Four tests removed disks without waiting for the third replica to be in sync; a partition serves with two. Every test of a partition now starts from a healthy cluster.
  My first wait required exit code 0 of each `status`, and a failover at the start ended it.
- **`StatusPageTest`.** Its three fault tests inherited [each other's placement](status_page_test_depends_on_placement.md). Each now has its own cluster, in `StatusPageFaultTest`, and the first two check that all 26 locks survive their fault.
- **Not fixed.** At a load average of 200, two more admin tests got "no manager leader answered within 2000 ms". That limit of `AdminForwarder` does not follow `--timeout`, and the command does not repeat the request.
  `HttpFailoverTest` (4,096 partitions) was not healthy within a minute of a restart, twice, and a gateway in `CallerAttributionTest` took its node for dead. No limit of these tests was raised.
