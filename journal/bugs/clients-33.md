Status: fixed
Test: go test ./cmd/trestle -count 1 -run '^TestARunThatLostARaceIsNotRefusedOnceAReorgUndoesTheWinner$'

# "Nothing was sent" from a run that had sent, and lost a race

**How it showed.** By reading. Two runs with `--wait` send one order, and the other's transaction pays it. A reorg undoes that just afterwards, and the order is now refused, as under a pause.
The loser exited 2, though its own transaction was public and could still pay.

**Cause.** The fix of [clients-9](clients-9.md) took `Repeat` to mean that the run had sent nothing. It means only that another transaction paid.

**Fix.** Once the command has seen the order in a block, any later refusal is reworded, and it exits 1.

**Test.** A stub of the client plays that order of events. Without the fix the command said "nothing was sent".

**Cost.** A run that did send nothing also exits 1 in that case.

**Tried against it.** By reading, `Pay` and the SDK's `pay` already reword every refusal after the first.
A second reading undid the fix, and the test failed. By reading, it found no other way to exit 2 after a payment was sent.
