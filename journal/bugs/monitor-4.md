Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestCountingOnTheNextSlotCannotBeTurnedOn)$'

# The option count_on_next_slot could pause an honest bridge

**How it showed.** Its manual said so: with the monitor's node on a branch that had been replaced or outgrown, an honest delivery
looked forged.

**Cause.** It took the node's head for the ledger's newest block until the next slot, which is no proof.

**Fix.** The option is removed, and a file that names it is refused.

**Test.** It checks that refusal. It fails when the option is put back into the settings.

**Cost.** Operators lose the choice of a worst loss of 5,750,000 from the Minter in place of 15,750,000. The option was off by
default and is newer than 7c56a28.

**Tried against it.** `min_finality_time` shares the mechanism, and rests on a block's least time to finality instead of on the
node's being current.
A second reading put the setting back, and saw the test fail.
