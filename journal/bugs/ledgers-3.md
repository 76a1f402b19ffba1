Status: fixed
Test: go test -C lab ./ledger/pool -count 1 -run '^(TestNobodyShutsThePoolWithoutPaying|TestTransactionsThatCanNoLongerRunDoNotKeepThePoolShut|TestRefusalDoesNotWalkAQueueThatIsBehindAGap|TestLargeSendersOfAFullPoolCannotHideAmongSmallOnes)$'

# One account shut the pool to everyone, for nothing

**How it showed.** 1,841 large transactions behind a missing nonce filled the pool and its reserve. A tip of 1,000,000 gwei was
then refused, and the attacker had spent nothing.

**Cause.** There was no limit for one sender or for transactions behind a gap, and one wei above the mean tip opened the whole
reserve.

**Fix.** One sender may fill a quarter of the pool. A transaction behind a gap is taken only while the pool is under half full.
The upper half of the reserve opens step by step as the tip doubles, and only to a transaction near the front of its sender's
queue, at the lowest tip in that queue. So whoever shuts out a tip must offer half of it on transactions that the next blocks
execute. Still nothing that can run is evicted, because an accepted transaction must stay accepted.

**Test.** One sender and many, with and without gaps. Every case failed before the fix.

**Cost.** A sender can have 50,000 slots waiting, not 200,000. In a pool that is over half full, nonces must arrive in order. Many
senders can still fill the ordinary part of the pool with cheap transactions that do execute, and then a newcomer needs a higher
tip.

**Tried against it.** The original case, against a real node with the default pool, now passes.
A second reading broke the fix twice, with tests of the pool alone that failed before these changes. Accounts that fill the pool
with high tips and are then emptied, or have their nonces used, as delegated code allows (EIP-7702), kept it shut for nothing: after
each block the pool now reads 64 senders' accounts, drops used nonces and, if it is over half full, what a sender can no longer pay
for. And each refusal of a transaction behind 49,000 others and a gap held the pool's lock for 21 ms, at no cost to its sender: the
search for a gap now starts at the front, and takes 1.5 µs.
A third reading hid the emptied accounts among 2,000 small senders, so that the 64 seldom included one: while the pool is full, it
now also reads every sender with 128 slots or more. That test failed before the change.
A fourth read that change for stalls of an honest ledger, and found none.
