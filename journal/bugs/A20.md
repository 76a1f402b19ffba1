Status: fixed
Test: go test ./internal/services/signer ./internal/services/monitor -count 1 -run '^(TestAFastClockIsToldFromStaleNodes|TestSlowClockAlertDoesNotFlap)$' && go test -C lab ./ledger -count 1 -run '^(TestAWrongClockDoesNotStopTheLedger|TestOutvotedClockIsNeverAheadOfTheOthers)$'

# Wrong clocks

**How it showed.** A signer whose clock was fast abstained and blamed its node. With the monitor's clock 10 s slow, `clock_behind`
flapped on every block. A leader whose clock was 25 to 30 s off stopped its ledger for 27 to 41 s.

**Cause.** Each believed its own clock.

**Fix.** [overload-and-clocks](../overload-and-clocks.md) has the signer's fix, and [ledger-consensus](../ledger-consensus.md) the
ledger's, which is the median of the validators' clocks. That median had a flaw of its own: a fast leader took the latest time
that a reading allowed, and under load stamped a block 40 ms in the future, which failed the ledger's test. It now takes the
earliest.

**Test.** The signer's test failed when it no longer believed two live ledgers, the monitor's when the alert was not held, and
`TestOutvotedClockIsNeverAheadOfTheOthers` with the latest time. `TestAWrongClockDoesNotStopTheLedger` saw a block take 30.4 s
before there was a median.

**Cost.** None.

**Tried against it.** A second reading of the signer's half found that two nodes which are delayed alike passed for a fast clock
([signer-12](signer-12.md)).
One of the ledger's half only ran its two tests, under `-race` on a busy machine. They passed.
