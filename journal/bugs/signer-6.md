Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestAStartBesideAn.*$'

# A signer beside an old destination node signed before it had caught up

**How it showed.** A signer started beside a node that had come back from an old disk. It said `signing`, or `halted`, for an
epoch long over, and signed lane checkpoints that had been delivered long ago.

**Cause.** It took the first settlement that it read, whatever the age of the destination's head.

**Fix.** It abstains, and enters no epoch, until that head is within the destination's `max_head_age`. A clock that both ledgers
have shown to be fast is allowed for.

**Test.** Without the check of the age, the tests of an old destination failed. Older tests, which mine only on the source, now
let the destination catch up before the signer starts.

**Cost.** A signer that starts while the destination is halted, or idle for longer than its `max_head_age`, abstains until the
next block there.

**Tried against it.** A fast clock (`TestAFastClockIsToldFromStaleNodes`), and an idle destination with a longer limit than the
source's.
A second reading ran the tests and read the start. On a destination that makes no empty blocks, no coordinator sends a transaction
to end that wait, so `max_head_age` must cover its longest idle time, as docs/deploying.md says.
