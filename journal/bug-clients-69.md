Status: open
Test: go test ./client -count 1 -run '^TestASignerWithoutAHeadVouchesForNoBlock$'

# A signer that has yet to read a block counts as no further on than any

**How it shows.** It is a case of [clients-72](bug-clients-72.md), and needs a ledger that stamps ahead and nodes that lag. In a second reading of [clients-73](bug-clients-73.md), with the client's rule alone.
Three signers are at block 100, and block 95 rightly proves nothing. Then they give 0 for their head, and it does.
By reading, a signer gives 0 from its start until its node has answered, and one such signer is enough beside two that understate.

**Cause.** The client takes a head of 0 for a block's number. A question that is asked at that moment has done so since the heads were first compared.
Since clients-73, so does one that was already waiting. Neither is worse than before clients-72, when the stamp alone counted.

**Not fixed.** A head of 0 should count as no answer. That would hold up a question that was waiting, and one beside two liars while the other two answer. A new question that hears fewer than three heads would still go by the stamp. It was not tried.

**Test.** It is expected to fail.
