Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestADebtThatWasPaidIsAnnouncedAsPaidOnce$'

# A debt that was paid was announced as paid twice

**How it showed.** A receiver was down while a payout was parked and then paid. It got two `final` events with different IDs, and
both said `released`.

**Cause.** Each event showed the transfer as it was when it was sent.

**Fix.** The `final` of the block that parked it always shows it `owed`.

**Test.** It failed before the fix.

**Cost.** None.

**Tried against it.** `TestReceiversEndWithTheTrueEventsWhateverLagsOrIsLate` compares the stage of every `final` with a rebuild's.
