# A failure event reset a reader's last event id

**Found** by a model tester who followed other testers' leads. A reconnection was refused as overloaded. A reader that follows the
WHATWG algorithm then forgot its id, restarted at `latest`, and skipped a change.

**Cause.** In that algorithm each response starts with an empty id buffer, which every blank line copies to the last event id. The
`failure` event had no id, and a resumed watch began with a comment and a blank line.

**Fix.** `EventStream` starts with the request's `Last-Event-ID`. A response's first comment repeats it, and so does every event
without a cursor of its own.

**Rejected.** A comment without the blank line: a reader that splits at blank lines could drop the next event together with it.

**Cost.** One more copy of the cursor per response.

**Tests.** `HttpResumptionTest.repeatsTheLastIdInAnEventWithoutACursor` and `flagsTheEndOfAWatchsStateAndKeepsItsIdOnResumption`.
