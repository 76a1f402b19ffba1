Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestAPlanVoidsWhatAWrongRepairLeftDue$'

# A wrong repair of one end, with a blank basis, was not put right once it had been resumed

**How it showed.** A repair made by hand, with a blank basis, left a deposit due that a thief had already delivered. The admin forced a resume. The next
plan asked for the backing and left it due, so 30 was deposited and 50 minted.

**Cause.** Only the basis says which entries had been sent by then, and the contracts took any basis.

**Fix.** Each end reverts with `FalseBasis` unless the basis has its own outbox, the cursors that its last delivery left, and a hash for each lane of
the other outbox (`_repairOnBasis`). That also refuses a basis that was copied from an earlier plan, unless nothing has been delivered since, in which case it
still bounds every delivery rightly. The guess that stood in for a blank basis, `sentBefore`, is gone.

**Test.** Each case now sends the blank call, requires the refusal, and then sends the same wrong call with its basis. On the old contracts the case of one
end alone minted 50. `testRejectsABasisThatIsBlankOrFalse` and `testTheBasisIsWhatTheLastDeliveryLeft` cover each part of the check.

**Cost.** A changed contract. A repair writes two more slots, up to about 45,000 gas. A reorg that changes an end's own outbox between the plan and the call now
makes the call revert, and it must be scheduled again.

**Tried against it.** The random tests of internal/tools/repair and the invariants, whose repairs follow one another with and without deliveries. An end cannot check
what the basis says of the other outbox: [recovery-30](recovery-30.md).
A second reading ran these tests, and looked by reading for a way in which a stranger could cause `FalseBasis`. A paused end's outbox and cursors cannot move.
