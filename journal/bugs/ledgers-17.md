Status: fixed
Test: go test -C lab ./ledger/peer -count 1 -run '^TestValidatorAnswersOnlyToItsOwnID$'

# A wrong peer address made one validator count as two

**How it showed.** By reading. If two `peer` lines led to the same validator, its word counted twice: for accepting a transaction,
and for letting a restarted validator vote.

**Cause.** The peer port checked block 0, and not whom the caller wanted.

**Fix.** Each request names the validator, and any other refuses it.

**Test.** It failed before the fix.

**Cost.** A change of protocol.

**Tried against it.** A second reading read the check, which covers every path of the peer port. Its tests passed under `-race` on a
busy machine.
