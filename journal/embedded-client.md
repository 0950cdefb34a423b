# The Java client inside other applications

## Netty

Spring Boot's dependency management replaces the client's Netty. Version 3.5 brings Netty 4.1, which has no `ManualIoEventLoop`.

| Option | Verdict |
| --- | --- |
| Support both Netty lines | Not built. The loop would need two implementations |
| Relocate in every build | Not built. Servers would get other library and property names, and `mvn test` does not run the shading plugin |
| A second, bundled client artifact | Not built. It would collide with the plain classes that `tenure-embedded` brings |
| Relocate inside `tenure-transport`, at `install` only | Chosen. The client, ShedLock and embedded artifacts need no change. The price is that no other module may name a Netty type of that module's API |

## Threads

Counting clients and stopping the loop with the last would break the calls that still work after `close`, such as a second close or a lost hold's callback.
So a client's loop has a thread only while it has a task, a timer or a socket, and the next task starts another. No timer is dropped. Five periodic or
long timers outlived their client, and are now cancelled.

## Class loaders

With the threads gone, a heap dump still showed three paths to the class loader:

| Path | Remedy |
| --- | --- |
| Netty's thread-local map on the thread that loaded the credentials | A helper thread loads them. Only removing the map crashed the JVM: that thread then ended after BoringSSL was unloaded, and ran its destructor |
| Netty's listener for the flight recorder | Its events are off by default |
| The JDK's one-entry cache of the last record class whose `equals` was linked | The records that the client compares have explicit methods. `RouteWatch` was missed at first, because only a failover compares it |

The wrong guess was JNI: Netty's native libraries hold no global reference to their classes.
