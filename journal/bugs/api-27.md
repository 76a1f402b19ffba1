Status: withdrawn
Test: go test ./internal/services/api -count 1 -run '^Test(EveryAnswerNamesItsBlocksAndWaitsForNoOther|ACallerThatPassesMinBlockSeesItsOwnPayment)$'

# A replica that was cut off with most of its nodes denied a new transfer

**How it showed.** When all listed nodes were cut off from the ledger, a deposit that was in a block was a 404 for up to `max_head_age`. Until then the
replica did not say `behind`, and after a minute its health could be `stalled` while transfers were being delivered. A lone node that only lagged got past
the wait of [api-23](api-23.md), since it gets new blocks too.

**Cause.** Until their next block is overdue, such nodes answer exactly as current ones do. After that they answer as a halted ledger's do.

**Fix.**
- A 404 or an empty list waits until the index has a block that is stamped after the request, and later than any that it had then. It is then looked up again,
  and the answer's own blocks must meet that test. The index takes only blocks that most nodes have. The block must also be as high as a quorum of signers was.
- Waiting denials share 1,024 places as streams share theirs, so they cannot fill the server's connections. When they go on, they queue for the nodes within
  the client's half of `node_rate`.
- A list that has something does not wait, so `as_of.time` says up to when it is whole.
- Once a block is 4 s overdue, the replica is behind and stops counting the wait, if a quorum of signers is past its nodes or none is at their block.
  Signers have nodes of their own, and two that lie change nothing while an honest one is heard to agree with the nodes.

**What no fix can reach.** A replica cannot know of a block before it is due, so `behind` comes 4 s after that. If its clock is slow, its nodes lag by as
much, and it hears no quorum of current signers, then nothing that it can see differs from a current ledger. That takes three faults, and is
the API's side of [clients-24](clients-24.md).

**Test.** The expected failure, now also by transaction and in a list; nodes that lag; a slow clock; both; a flood of denials; and five cases of health. Each fails
without its rule. Tests that expect a 404 now make a block while the request waits.

**Cost.** A denial takes up to 17 s on a ledger of 12 s blocks, and is a 503 after a missed slot or on an idle ledger. The web app takes as long to show that an
address has no transfers. One client gets about eight denials a second. The SDK gives a lookup 30 s before it tries the next replica, where it was 10.
A replica that hears no signer is behind whenever a block is late, and calls a halt `degraded`. `as_of` has a new field.

**Tried against it.** The network tests of the API, the SDK and the web app. In two minutes of `peak`, where Ashgrove's blocks came 3 s after their stamps, 44 of 45
questions about nothing got a denial, in up to 15.9 s, or 2.9 s for a payout's ID. The other was a 503 at once, for the reason of [api-32](api-32.md).
A second reading found that a signer who only lagged counted as saying that there was no further block, so a replica that was cut off said `stalled`; that case
of `TestHealth` failed, and a signer must now be at the nodes' block. It also found [api-34](api-34.md), [sdk-23](sdk-23.md) and [web-6](web-6.md). A replica's process
was frozen five times, for 7 or 15 s, and in 5,400 answers after the thaws was never over one block behind without saying so.
A PostgreSQL database that came back old or empty while a denial waited led to the transfer being found, by ID, by transaction and in a list.

**Why a halt can be `degraded`.** With no signer at their block, nodes that are cut off and a ledger that has halted give the same replies, and `stalled` is false of the first.
So the replica says `stale`, which is "cannot tell". That is [api-38](api-38.md). A third reading also found [api-36](api-36.md) and [api-37](api-37.md), and most signers must now be heard.

**Since then.** The wait for a new block is gone, with the claim that a denial is never lag, which [no reader can keep](../answers.md). A 404 names its blocks, and a caller passes `min_block`.
