# Options that a chain discarded

`LockOptions.ttl` was static, and Java lets a static method of a class be called on an instance. So `defaults().withoutRenewal().ttl(...)` compiled, and returned a renewed lock.

| Option | Verdict |
| --- | --- |
| Rename the factory | Breaks the README's `LockOptions.ttl(...)` |
| Overload it with an instance method of another signature | One of the two call forms always selects the wrong one |
| Make the type an interface, whose static methods an instance cannot call | Safe, but `defaults().ttl(...)` stops compiling |
| An interface, and a nested class with an instance method `ttl` | Chosen. Programs must be recompiled |

A `Scan` had a similar trap: each iterator buffered a page, so a second one skipped it. Sharing the buffer was rejected, because a stream reads ahead too, and a second full pass
would still be silently empty. A second iterator now throws, unless the first has failed.
