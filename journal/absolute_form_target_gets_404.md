# An absolute-form target got 404

**Found** by a model tester of the HTTP API. `GET http://HOST/v1/keys/order` gave 404 for an existing key.

**Cause.** The whole target was taken as the path.

**Fix.** The server converts the target before any check. Its authority replaces the `Host` header, so the check against DNS rebinding applies to it.

**Cost.** None.

**Test.** `HttpServerTest.takesTheHostAndPathFromAnAbsoluteFormTarget`.
