# Nodes accepted each other's volumes

Found by a model tester of the assumptions about the environment. Two nodes per host had `journal` on a volume each. After a total outage the
volumes returned at each other's mount points. All nodes started, and 200 acknowledged keys answered 404.

**Cause.** Only `identity` had the store id, and a store's files name only the cluster. The node that got the higher counter was intact by R19, so R7
promoted its empty logs.

**Fix.** Each store has a file `owner` with the cluster id, the node's name, the kind of store and the store id. A node checks both before it changes
anything, and exits with 3, so that a supervisor tries again after the mounts are corrected. Every refusal is checked before any damage, since damage
erases the store id. That also covers a node's own two volumes swapped, an earlier volume of the same node, and another node's store after `identity` was deleted.

Stores of earlier releases get the file at their first start. That alone would also adopt another program's volume, or that of a node which is not
upgraded yet, so `identity` has a trailing flag that says that the files exist. Earlier releases ignore it.

**Cost and limit.** Two small files. A swap at the very first start on this version cannot be detected, because nothing in those stores names a node.

**Tests.** `NodeDirectoryTest.refusesStoreOfAnotherDirectoryUnchanged` and the three tests after it; `givesOwnerFilesToStoresOfEarlierRelease` and `PinnedFormatsTest` for the upgrade.
