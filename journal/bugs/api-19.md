Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAReplicaOnAnOldBranchVoidsNoFinalEvent|TestAReorgThatIsTooDeepVoidsAFinalEvent)$'

# A replica on an old branch voided `final` events

**How it showed.** One replica announced a release as final. The other's node was still on the replaced branch, and its list voided
that. A delayed request did the same.

**Cause.** A list of hashes did not say how deep its branch was.

**Fix.** It has `final_blocks`, and voids no `final` of a later block. A reorg that really is too deep still voids one.

**Test.** The first failed before the fix.

**Cost.** A new field, and one more condition in a receiver.

**Tried against it.** `TestReceiversEndWithTheTrueEventsWhateverLagsOrIsLate` fails if a `final` is ever void, and did in 2 of 12
histories before the fix.
