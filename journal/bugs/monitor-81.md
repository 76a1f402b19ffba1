Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAGiftThatBecomesFinalPausesTheMinterForALossThatTheAdminHasNotSeen$'

# Dating a loss by the Vault's pause left the Minter running after losses that the admin had not seen

**How it showed.** In a second reading of a fix for the third case of [monitor-63](monitor-63.md). A gift of 1,000 that is not final covers each loss, so the supply stays fully backed.
Before that fix the Minter was paused when the gift became final. With it:

- The Vault loses 500 while the monitor is down, both ledgers are paused for maintenance, and the Minter is resumed before any alert. It still ran 30 minutes later.
- The paused Vault has a second loss after the resume was prepared, and a gift makes that good. The Minter still ran 30 minutes later, also under a finality tag.
- The second loss takes a refill, after the resume and while the monitor is down. The Minter was paused after 6 min 13 s, in place of 3 min 25 s.

The fix also read an old state before it acted on the heads. With a node that hung on that read for 15 s, a forged mint at that moment was paused after 17 s, in place of 2 s.

**Cause.** The fix took whatever had been lost by the pause as known to the admin. It also lowered the baseline to the pause's state, which can be below the head's.

**Fix.** It is undone. The old bug costs only a second resume.

**Test.** Those three cases, which failed before. The hang has no test, since that read is gone.

**Cost.** The third case of monitor-63 is open again.

**Tried against it.** The code is what it was before that fix, but for [monitor-79](monitor-79.md). Six stories ran on both versions: with confirmations, with an error on that read, under a finality tag, and under a tag with 40 states kept.
With the error or the pruned state, the two paused at the same times. A shortfall was paused equally fast in all.
