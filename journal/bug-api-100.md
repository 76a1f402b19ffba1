Status: open
Test: go test ./internal/api -count 1 -run '^TestALateBlockOfALostBranchDoesNotShowAMintedDepositWaiting$'

# A replica on a lost branch with a late block calls a deposit signing, as of a block that has minted it

**How it shows.** It breaks Q1 and Q16, and is what the fix of [api-96](bug-api-96.md) leaves. A reorg that is deeper than the lane's confirmations renumbers a deposit, and it is minted. A replica follows Brindle, but
has only the lost branch of Ashgrove, whose last block is stamped after that delivery. That takes a branch that went on growing, or ledgers whose clocks differ. Unless the replica is `behind`, it calls the deposit `signing`.
That is not final, and lasts until the replica has the new branch. Such a reorg is beyond the limit X1.

**Cause.** The replica has the same blocks as after a forgery, when `signing` with the reason `repair` is the right answer. It takes one block of the source that is stamped after the delivery as proof of a forgery.

**Fix.** Doubting for 90 s, as for unconfirmed transfers, was tried again. This case then gets a 503, but so does every waiting transfer of the lane for 90 s after any forgery, and `TestFinalIsNeverUndone` fails on one.
It was not kept. A lost branch that grows for longer would defeat it too. Asking the signers which branch they have was not tried.

**Test.** That case, as an expected failure.
