# A retried claim polled in a busy loop

A model tester of the clients found it under this name. It is [`repeated_claim_polls_in_busy_loop`](repeated_claim_polls_in_busy_loop.md).
