Status: open
Test: go test ./client -count 1 -run '^TestASignerWithoutAHeadHoldsUpNoMoreThanOneThatIsDown$'

# A signer without a head holds up an answer for longer than one that is down

**How it shows.** In a second reading of [clients-69](bug-clients-69.md), whose fix caused it, with the client's rule alone. Two signers are down, and a third has restarted and cannot reach its nodes.
A status that is not final then gets neither an answer nor an error in ten minutes, and nor does the stage of a payment that rests on both ledgers.
With that signer down too, the status ends in "cannot tell", and the payment has its stage, as client.md says.
By reading, the call lasts until its timeout, and its error then blames the client's own nodes. Balances, quotes and refusals wait likewise.
No answer is wrong. If all five signers are listed, it takes three that are not signing, so the bridge has stalled too.

**Cause.** That signer gives the time, so the question counts as witnessed. The wait for three heads has no limit of its own, and a payment's block spares it only on the source.

**Not fixed.** Fewer than three heads could count as fewer than three witnesses of the time. It was not tried. The fix of clients-69 stays, since it ended a wrong answer.

**Test.** Both cases, as expected failures, in simulated time. Neither shows with that fix taken out.
