Status: fixed
Test: go test -C lab ./ledger/consensus -count 1 -run '^TestRequestReachesOnlyTheValidatorThatItIsFor$'

# A wrong Raft address destroyed a validator of the other ledger

**How it showed.** One `raft =` line named the other ledger's port. That validator took the entries into its own log, and exited
with `does not build on` at every start.

**Cause.** The Raft port checked nothing.

**Fix.** A validator opens each connection with a hash of block 0 and its ID. The caller sends nothing unless that is whom it
wants, and logs the mistake.

**Test.** It sends to a validator of another ledger and to the wrong one of the same ledger, and failed with the check taken out.

**Cost.** A change of protocol, and half a round trip for each new connection.

**Tried against it.** The original case, with two ledgers of real processes, now passes.
A second reading read the greeting on both ends, and found nothing. Its tests passed under `-race` on a busy machine.
