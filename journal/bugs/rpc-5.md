Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestOneLiarOfThreeCannotShowADepositAsOnItsWay|TestOneBadNodeOfThreeNeitherChangesNorPreventsAnAnswer|TestOneNodeOfThreeIsNotBelievedWhileTheOthersAreDown)$'

# One node of three could mislead the client about what had not ended

**How it showed.** One node invented a block with a deposit, and the client said `signing`. It could also misstate a balance, a quote or an
audit, have `Send` take a reference for used, and invent a final transfer while the other two were out of reach.

**Cause.** Only a delivery or an end was traced again by a vote of the nodes ([rpc-3](rpc-3.md)).

**Fix.** The client, the audit and the admin's commands read through `ethrpc.Agreed`. Its block is the newest whose whole header more than half of the
listed nodes give, and each call, balance, log, receipt and tag is what more than half say of that block's branch. A revert and "not found" are votes too.
Mempools differ, so one node shows a transaction to be pending if it gives the signed transaction. Nonces, tips and estimates are the nodes' median.
Without a deployment file, the chain and the token are voted on too.
While most of three or more nodes are out of reach, a payment or a pause is still sent through the rest, but nothing is concluded from them.
Of two nodes, more than half is both. One is still believed about what is final while the other is out of reach, but not against it ([rpc-11](rpc-11.md)).

**Test.** The first test was an expected failure. The second compares each kind of answer with an honest node's, while one node lags, is down,
invents blocks, or alters, fails and hangs at random. `TestANodeThatFuzzesItsRepliesChangesNothingThatTheCommandsSay` in `lab/e2e` pays, retries and audits
beside a node that changes its replies on the wire.

**Cost.** Every request goes to every listed node, so most of them must keep the logs and state that it needs. An answer is as new as the middle node, and as slow.
In the story `deceit`, with the commands' good nodes 40 ms away and the machine overloaded, no answer of a command was false. Many took 7 to 12 s, and some
audits and a status were cut off at 12 s.
With two of three nodes out of reach, not even a final transfer has a status, and a payment or a pause is sent but not confirmed.

**Tried against it.** The random liars above. Reading the fix again found three more things, each now with a test. One node's refusal of a transaction ended a pause
(`TestOneNodeOfThreeCannotRefuseATransaction`). A liar that changed sides could make the view step back, which a wait reported as a reorg (`TestAViewThatStepsBackIsNoReorg`).
And `cancel-all --watch` would have stopped to wait for most nodes (`TestOneNodeOfThreeIsEnoughToActAndNotToConfirm`).
A node that has once seen a signed transaction can show it as pending after the others have dropped it.
That is true as far as it goes, since that node can still send it.
A second reading ran `TestOneBadNodeOfThreeNeitherChangesNorPreventsAnAnswer` and `TestOneNodeOfThreeIsNotBelievedWhileTheOthersAreDown` on the code before the fix, where both fail, and found
[rpc-9](rpc-9.md), [rpc-10](rpc-10.md) and rpc-11. With all nodes 500 ms away and 2 s blocks, a status, a balance, a quote, `audit` and `admin status` each answered, in 6 to 10 s.
That is round trips made one after another, and no time limit of the commands was reached. At 800 ms a pause was confirmed after 13 s.
At 1.5 s every command fails, and says so: a node has 4 s to connect and give its head, which takes four round trips, or six with TCP's and TLS's.
No promise names such a distance, and the answer is "cannot tell" and not a wrong one, so it is a limit in docs/client.md. A further reading found [rpc-13](rpc-13.md).
