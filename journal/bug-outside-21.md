Status: open
Test: go test ./internal/api -count 1 -run '^TestAMintedDepositIsNotCalledConfirmingFromALostBranch$'

# A replica on a lost branch calls a deposit confirming, as of a block that has minted it

**How it shows.** It breaks Q1 and Q16. At 216cfba, in the story `outages`, a replica was frozen through a reorg of six Ashgrove blocks, and thawed just after two of its three Ashgrove nodes froze.
It kept the lost block 74, and followed Brindle to block 164. It called `deposits/0/7920` confirming, with 2 of 8 confirmations. The reorg had made that deposit number 7882, and Brindle's block 161 had minted it.
The answer was marked `behind`, was not final, and was true at `as_of.time`, 17 s earlier. It was one of 1,626 answers.

**Cause.** By reading: the replica answers 503 only if an equal entry was delivered under the transfer's own number (`MayBeDelivered`). Here that number went to another entry, and the two blocks in `as_of` are of no one history.

**Fix.** None was tried. By reading, a replica that is behind could answer 503 for a transfer that is confirming in a lane whose inbox has left the outbox that it has indexed.

**Test.** An expected failure: a reorg swaps two deposits, both are minted, and the replica follows only Brindle.
