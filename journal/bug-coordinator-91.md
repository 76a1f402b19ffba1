Status: open
Test: go test ./internal/ethrpc -count 1 -run '^TestOneNodeDoesNotSetTheTipWhileTheOthersAreSlow$'

# One node of three sets a full block's median tip if the others answer a second after it

**How it shows.** It is what is left of [coordinator-73](bug-coordinator-73.md), and breaks T13. In the model, over the real `ethrpc.Checked`, a near node gave 1,000 gwei.
The other two were 520 ms away and got each block 1.5 s late, so each needed two round trips. Twenty full blocks cost 217 to 600 ether in tips, against 2 to 68. No release was late.
With near nodes that both missed only the first reading, the tips were nine times as high in all. By reading, a liar that invents a block needs no lag.

**Cause.** The median is taken of the answers that come within a second of the first, however few.

**Why it is open.** By reading, refusing a lone answer leaves a coordinator with one working node unable to see a crowd, and waiting longer for a second delays each of its bumps. Either could make releases late, and this loses only gas. Neither was tried.

**Until then.** `max_fee_gwei` bounds the price. List nodes that answer well within half a second, and remove one that lies. A restart forgets the tip.

**Test.** A liar beside two nodes that do not answer, which is expected to fail.
