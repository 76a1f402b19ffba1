Status: open
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneNodeDoesNotSetTheTipWhileTheOthersAreSlow$'

# One node of three sets a full block's median tip if the others answer a second after it

**How it shows.** It is what is left of [coordinator-73](coordinator-73.md), and breaks T13. In the model, over the real `ethrpc.Checked`, a near node gave 1,000 gwei.
The other two were 520 ms away and got each block 1.5 s late, so each needed two round trips. Twenty full blocks cost 217 to 600 ether in tips, against 2 to 68. No release was late.
With near nodes that both missed only the first reading, the tips were nine times as high in all. By reading, a liar that invents a block needs no lag.
Since releases [outbid the median after a reorg](../after-a-reorg.md), it can also invent a reorg, in place of a full block that left batches out. It still needs the only say.

**Cause.** `ethrpc.Quorum` has replaced `ethrpc.Checked`, with the same rule. The median is taken of the answers that come within a second of the first, however few.

**Why it is open.** Two fixes were played in the coordinator's model, and not built into `ethrpc.Checked`. Each had one honest node that answers, and 20 random histories of crowds, near and from 500 ms away.

- Refusing a lone answer hides the crowd. Releases were late in 38 of the 40, by waits of up to 81 s, against 5 and 42 s. That is worse than this bug, which loses only gas.
- Waiting 3 s for a second answer, in place of 1 s, changed nothing near. From 500 ms, two histories became late and two no longer were. It would only narrow the bug, since the test's liar is still alone after 3 s.
  By reading, it also lets a liar hold up each reading for that long while another node is down.

**Until then.** `max_fee_gwei` bounds the price. List nodes that answer well within half a second, and remove one that lies. A restart forgets the tip.

**Test.** A liar beside two nodes that do not answer, which is expected to fail.
