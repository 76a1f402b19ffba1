Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestALagThatTheClockHidesMakesNoAnswerFalse|TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld)$'

# Through nodes that lag by under 3 s, the client denies a transfer that is in a block

**How it shows.** It breaks K15 and N1. At f22fcdc, in the story `denials`, all three of the command's nodes got each block 2.7 s late, and blocks came every 2 s. A validator had shown `deposits/0/4055`, and `trestle status` was then asked for it.
Twice it answered within 0.7 s: "no such transfer: that lane has 4040 as of Ashgrove block 68". That block was stamped 2.3 s before the question. A replica on the same nodes denied nothing.

**Cause.** The fix of [outside-5](outside-5.md) takes a block for newer than the question if it arrives afterwards and is stamped at most `StampSlack`, 2 s, before the question's whole second. client.md promises a block that was made after it.
By reading, `AwaitNewBlock`, which the audit and the admin use, has the same rule. The SDK now needs a later second than an API replica's time ([clients-24](clients-24.md)). It matters only where blocks are under 3 s apart.

**Fix.** The client, `AwaitNewBlock` and the SDK, which the web app uses, want a stamp after the second of the question, as the API does.

**Test.** The client's rule, which was the expected failure, and the same for `AwaitNewBlock`. Both failed before the fix. So did `TestTheSDKDoesNotBelieveANodeThatLagsALittle` in `lab/e2e`.
The SDK's change matters only if the API's time is behind, since the SDK already wanted a stamp after that ([clients-24](clients-24.md)).

**Cost.** By reading, an answer that is not final takes up to a second more on Brindle. On Ashgrove it takes a block more if the question comes between a block's stamp and its arrival.
A clock that is fast by up to 2 s now adds that much. On a ledger that idles, a block from the very second of the question does not count.

**Tried against it.** The tests of `lab/e2e` for the client, the commands, the admin and the SDK, and those on an idle anvil. `TestAReferencePaysOnceAcrossACrash` failed once, ten tests at a time on three crowded cores:
one payment of 49 never reached a halted ledger's pool. The test starved its own node, as [changed-checks.md](../changed-checks.md) says. A ledger that stamps its blocks in the future still hides that much lag ([clients-72](clients-72.md)).
A second reading saw the tests fail without the fix. On an idle ledger whose only new block came in the question's second, `AwaitNewBlock` could not tell after 30 s. With a block in the next second it ended at once.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
