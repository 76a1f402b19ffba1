Status: fixed
Test: go test ./internal/tools/payroll -run TestATimeThatIsStillToCome

# `--new-since` took a time in the future, which turned off the check for later repairs

**Found by** reading the clients, and shown by the test. With a mistyped year or zone, a payment that a deep reorg erased was admitted again by the same command after the repair.

**Cause.** The time was only compared with the repairs.

**Fix.** The Go client, the commands, payrolls and the SDK refuse one that is over five minutes after both the machine's clock and the destination's newest block. They do so before any repair too, since a retry may come after that time.
`gateway recover` is as it was. It does not store the time, so one in the future does what the present does.

**Test.** It fails without the fix, as does the SDK's `TestTheSDKDoesNotResendWhatARepairedReorgErased`.

**Cost.** No requests. An order that was dated by a clock over five minutes fast is refused until that time is near.
