Status: fixed
Test: go test -C lab ./fault -count 1 -run '^TestAFloodHoldsBackItsFirstNonceUntilTheRestAreTaken$'

# One refused transaction split a flood over two blocks

**How it showed.** By reading, while tracing [ledgers-24](ledgers-24.md).

**Cause.** A flood sends its first nonce last, so that no block takes a part of it. But it sent that one even when a later one had just been
refused, as during a change of leader.

**Fix.** The attempt ends at the first refusal, and is repeated.

**Test.** A node refuses the second nonce twice. Without the fix, the flood "did not fit one block".

**Cost.** None.

**Tried against it.** The test passed ten times under `-race`.
A second reading ran it too, and checked that a repeated attempt cannot stop for good at a transaction that is in the pool: the stand-in ledgers take one again without an error, where geth would not.
