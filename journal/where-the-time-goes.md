# Where the time goes at full size

## Question

Before any speed work is chosen: at Vorhaven's size (150 nodes, 500 GB, 12,000 clients, 350,000 operations/s), how far is each phase from the
machines' limit, do the machines compute, send or wait, and why are the slowest ones slow? At what load does the cluster break, and where?

One machine cannot answer this. It holds 40 nodes with 0.2% of the data, has no network delay, and has no machine that is slower than the others.
The only earlier run at this size predates confirmed reads and recorded only means over all machines.
