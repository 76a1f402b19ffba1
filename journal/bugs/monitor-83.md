Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAGiftThatBecomesFinalPausesTheMinterThoughALossHasBeenReported$'

# Not repeating a reported loss left the Minter running after losses that the admin had not seen

**How it showed.** In a second reading of another fix for the third case of [monitor-63](monitor-63.md). A gift of 1,000 that is not final covers each loss, so the supply stays fully backed.
Before that fix the Minter was paused when the gift became final, about 5 min 30 s after its resume. With it, the Minter still ran after 12 minutes:

- The Vault loses 500 while the monitor is down, or in a reorg, and then a millionth. The monitor reports only the millionth, and the admin resumes the Minter.
- The Vault loses 500, both ledgers are paused for maintenance, and the Minter is resumed before the monitor's node, which lags by 48 s, shows the loss.

A second loss in the same block as an equal gift, after the resume, was paused 36 s later than before.

**Cause.** After one reported loss, the fix dropped whatever the raised baseline showed. That can include an earlier loss, and the report can be later than the resume.

**Fix.** It is undone, as [monitor-81](monitor-81.md) was. The old bug costs only a second resume.

**Test.** The three cases without a pause, which failed before.

**Cost.** The third case of monitor-63 is open again, also for a loss in a running Vault.

**Tried against it.** The monitor's checks are what they were before that fix, and all four stories pause at the same second as then.
