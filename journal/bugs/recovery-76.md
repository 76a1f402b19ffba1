Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestScaleAWrongVoidThatWasPutRightCostsNoMoreAsItAges$'

# A wrong void made every later audit and plan slower with each day

**How it showed.** A call made by hand voided two creditors' debts, and a plan restored them. The audit took 489 requests after 20,000 blocks, and 833 after 40,000. At that rate a year takes over half an hour.

**Cause.** Each wrong void had its creditor's logs checked from the head back to that repair, even once it had been put right.

**Fix.** They are checked only while the creditor's balance is wrong. Both audits now take 19 requests.

**Test.** That case.

**Cost.** A payment that a node left out was no longer looked for once the balance was zero, which widened [recovery-83](recovery-83.md).

**Tried against it.** The tests that hide each log in turn still pass. A second reading found recovery-83.
