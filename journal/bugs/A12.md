Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestAVoidedTransferSaysWhoGotTheMoneyAndTakesNoRoom)$' && go test ./internal/engine/following ./cmd/trestle ./internal/services/api/index -count 1 -run '^(TestAnExpiredDepositDoesNotWaitForTheDailyCap|TestAVoidedTransferExitsByWhoGotTheMoney|TestAVoidedTransferSaysWhoGotTheMoney|TestAVoidedTransferTakesNoRoomUnderTheCaps)$' && go test ./internal/engine/following -count 1 -run '^(TestALaterRepairDoesNotChangeWhoGotAVoidedTransfersMoney)$'

# `voided` did not say who got the money, and `cap` was said for `delivery`

**How it showed.** A deposit whose copy had been skipped and refunded was `voided`, which the runbook read as paid. Just after a
repair, void entries counted against the caps. With `--wait`, a voided transfer whose recipient had been paid exited 3, "the recipient
was not paid".

**Cause.** The status did not look at what became of the copy, and the command looked only at the stage.

**Fix.** `void.outcome` says `paid`, `refunded`, `owed` or `unknown`, and void entries take no room. The command exits 0 for `paid`, 1
for `unknown` and `owed`, and 3 for `refunded`.

**Test.** The original form of the first test failed at 7c56a28. The test of the exit codes fails with their fix undone.

**Cost.** None.

**Tried against it.** Equal transfers whose copies ended differently are `unknown`, since the ledgers do not say which was which. The
client also said `cap` of an expired deposit, which spends no daily cap. That is fixed too, and its test failed without the fix. A second
reading found that `owed` exited 3, "the recipient was not paid", for ever, also once the debt had been paid; it now exits 1. By reading,
`paid` is true of twins too, since a repair voids only as many equal transfers as were carried out. A second repair that wrote the same
word of marks turned the Go client's `paid` into `unknown`; the copies now come from the first, and that test failed without the fix.
