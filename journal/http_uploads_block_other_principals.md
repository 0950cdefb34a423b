# Paused uploads made a server refuse every HTTP caller

**Found** by a model tester of the input guards. Nine incomplete bodies of a principal without any permission on keys made
another's gets, puts and acquisitions fail with 429.

**Cause.** One counter covered all bodies and responses, and refused whoever came next.

**Fix.** `BufferBudget` counts by principal. Above 64 MiB it admits a principal that is below its equal share, up to a total of
128 MiB. A message of at most 4 KiB always passes, which also protects the small calls of the same principal, as in a cluster
without security. A read is judged by its response's size.

**Cost.** The buffers can reach 128 MiB, plus 4 KiB per connection. A read that is refused has already been fetched.

**Test.** `BufferBudgetTest`, and `HttpApiTest.stalledUploadsExhaustTheBudgetWithoutBlockingRenewals`, which expected a small read
to be refused, and now expects that of a larger one.
