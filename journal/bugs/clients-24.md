Status: withdrawn
Test: go test ./internal/engine/sending -count 1 -run '^(TestALagThatTheClockHidesMakesNoAnswerFalse|TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld)$'

# A slow clock hides nodes of both ledgers that lag by as much

**How it showed.** With a clock that is a minute slow, and nodes of both ledgers that keep making blocks a minute late, an old block proved an
absence. `status` then called a new transaction unknown, or gave an earlier stage. An API replica gave a 404 for a deposit that was in a block.

**Cause.** The client judged a block's age only by its own clock and by the other ledger's ([clients-2](clients-2.md)).

**What was tried.** An answer waited for a block that was stamped after the question, by this clock and by the third earliest of the signers' clocks. Without three signers it took the dates of
the nodes' HTTP replies, or could not tell. That left the audit and the admin open, which must work while the signers are stopped or are the thieves. It also caused
[clients-30](clients-30.md), [clients-40](clients-40.md), [clients-41](clients-41.md), [clients-46](clients-46.md), [clients-49](clients-49.md) and others. On a healthy network a balance took 6 s on average, and it failed with one of three listed signers frozen.

**No evidence can close it.** Here are two worlds.

1. The clock is true, and the nodes and the signers are current.
2. The same, with every message to the machine and every clock that it can read a minute late. In that minute a deposit was made.

The reader gets the same bytes at the same readings of its clock. So no number of new blocks, no spacing of them and no witness tells the two apart. Only a block that depends on the question does, and
that takes a transaction, for which a reader has no key.

**Withdrawn.** The claim was that an answer's block is the newest. An answer now names its blocks in `as_of`, and claims nothing about later ones. A caller that knows of a later block passes it as `min_block`,
and a client does so by itself for its own payments. `max_head_age` remains, as a check that catches most stale nodes and proves nothing.

**Test.** Nodes lag by 3 s and by a minute, and their blocks look new. Every answer names the old blocks and is true of them, and a caller that passes a later block gets it or "cannot tell".
