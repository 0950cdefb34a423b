# A proxy's JSON error hid an applied write

**Found** by a model tester who tried failures reported against other systems. A proxy lost the upstream response, and answered
502 with `{"error": "Bad Gateway"}`. The Python and Go clients stopped with that code, which means no effect, although the counter
was 1.

**Cause.** Both ignored the status, took any field `error` for Tenure's code, and treated an unknown code as a definite refusal.

**Fix.** A response is the server's answer only if it has a message and a code with that code's documented status. Anything else
counts like a broken connection: a write is retried under its idempotency key or ends with `outcome_unknown`, and streams and
renewals fail over.

**Condition.** A proxy that forwards a request and then imitates an error of Tenure exactly, with its status, code and shape,
cannot be told from a server. A marker header would not help behind proxies that drop unknown headers, where every real refusal
would become an unknown outcome.

**Cost.** A proxy's own refusal, such as a 401 in JSON, is retried until the timeout.

**Tests.** `test_proxy_error_is_ambiguous` and `TestProxyErrorIsAmbiguous`.
