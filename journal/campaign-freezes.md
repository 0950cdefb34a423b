# Freezes that the campaign left out

A model's review of weakened checks found two gaps. Seeds that froze clients made no idempotent writes, and a client and its primary were frozen together only by chance.

**Change.** Those seeds now make such writes. Half are dated by their caller, and the others by their arrival, as in the HTTP API. The fault `joint_freeze` cuts off a primary, a client and the gateways, and
freezes and resumes them together. It needs `read_lease=0`, the default.

**Results.** 600 seeds from 16,400,000 on passed. 228 made idempotent writes, and 10 had a joint freeze.
