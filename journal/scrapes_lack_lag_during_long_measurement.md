# Scrapes had no lag during a long measurement

**Found** in a run with 1,000 consumers on 16,384 partitions, which was not repeated.

**Cause.** A scrape waited 5 s for the running measurement, and then exported `tenure_consumer_lag_measured 0` and no lag, although it had the previous result.

**Fix.** It exports the last result that has ended. A failed measurement still withdraws it. Only a process's first measurement leaves a gap.

**Cost.** The lag can be as old as eleven measurements take, instead of ten.

**Test.** `SharedMeasurementTest`.
