Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestANodeThatLagsDoesNotSayThatThereIsNothingToCancel$'

# `cancel-all` said "Nothing to do" through a node that lagged by seconds

**How it showed.** A change had just been scheduled, and the node was 20 s behind. The command exited 0, and the change stayed. A second reading
found it.

**Cause.** A head of up to a minute's age was taken as proof that nothing was left to do.

**Fix.** Every admin command leaves a ledger alone only on the word of a block that is stamped no earlier than the command's start. A node that is cut
off makes none, and ends in `cannot tell`. A cancellation of what the nodes do show is still sent first.

**Test.** It failed before the change, with "Nothing to do".

**Cost.** A command that has nothing to send on a ledger waits for that ledger's next block.

**Tried against it.** The lag on either ledger. The proof is as good as the ledger's stamps, and is not asked for where `--max-head-age` has been raised
above a minute, since an idle ledger makes no block.
A further reading halted Ashgrove. `cancel-all` was sent on Brindle within a second, and ended in `cannot tell` once Ashgrove's head was a minute old. A pause
never enters this wait, since it reads nothing first.
