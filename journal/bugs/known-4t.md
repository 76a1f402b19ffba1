Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'OneOfThreeNodes/.*beside'

# One faulty node of three fails or stalls the SDK while a block spreads

**Found by** an independent test, with three unlike nodes behind the SDK, of which one honest node was a block back for 300 ms of each second.

**How it showed.**
- A node that was down, or that refused calls, made `send` fail whenever the late node failed too. The error was the second to arrive, so a lying node chose it: a funded account was refused with `insufficient_gas`.
- Beside a silent node, a read on which the other two differed once took 30 s. So did each transaction that both refused, as they do when it is sent again just after its block. One burn took over 45 s.

**Cause.** Two failures ended a question at once, whatever they said. And without a majority, the SDK waited for every node.

**Fix.** A failure is a vote, which needs a majority for its words like any other (`sdk/src/plumbing/quorum.ts`). Once most nodes have replied without agreeing, the rest get a second, and then all are asked again. Only the last of four rounds waits for a slow node.
A transaction that most nodes refuse also waits a second for the rest. Fourteen runs beside a silent node then sent five deposits and a burn in at most 8.6 s.

**Limit.** If all nodes fail, each in other words, the last failure is passed on. Most honest nodes have then failed too, but the words may be the liar's.
