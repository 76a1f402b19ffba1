Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^(TestTheLogsThatAStatusComparesDoNotGrowWithADeliverysRecipients|TestAStatusReadsItsReceiptAgainOnlyIfAReorgReplacesItsBlock)$'

# Nine true answers of the outside check took 3.0 to 4.9 s

**Found by** the outside check at 530cbd75, at a load average of over 230. Seven were the `status` of a delivery of thousands of transfers.

**Cause.** That `status` is bound by the processor, and the check gave each story fewer cores than it uses. For 3,000 mints, each of three nodes sends a receipt of 2 MB, and the command prints 4 MB.
It takes 0.75 s of CPU, mostly for JSON, and a reorg makes it start again. On four cores, with the services stopped, it took:

| Beside | No reorg | A reorg of each ledger meanwhile |
| --- | --- | --- |
| the nodes alone, three times | 0.9 to 1.1 s | 1.3 to 1.5 s |
| 8 busy loops, once | 1.8 s | 2.4 s |
| 24 busy loops, once | 3.1 s | 2.5 s |

A story keeps 12 to 18 threads ready to run on four cores. Each time that this `status` was late [in one](../outside-runs.md), at most 0.3 of those cores was idle.

**Change.** Stories get [twice the cores that they use](../outside-cores.md), and a late answer's verdict says how busy the cores were. No limit changed, and no verdict depends on that.

**Needless work that is gone.** The command re-encoded each node's receipt to compare them, with a token's log for each recipient. It now drops those logs first. It no longer builds
the text that `--json` discards, and keeps the receipt through a reorg of later blocks. Replies and output use a JSON library that scans faster, with the same output.
For 4,096 mints, five alternating runs took a median of 0.74 s of CPU before and 0.32 s after. Two tests in `client/large_delivery_test.go` count the logs and the receipts, and fail without this.

Ten [later records](../outside-runs.md) have 41 such look-ups, of 1,100 to 3,060 mints, on six cores. With 0.4 cores or more idle, they took 0.3 to 1.6 s.
Ten took 3.2 to 7.5 s, each with at most 0.2 idle. A single transfer's `status` then took 0.6 to 1.3 s, where it takes 0.1 s.

**No answer was late on cores that had room.** [Thirteen runs on 12 cores](../outside-runs.md) have 165,761 answers that no fault may delay, and 109 such look-ups. In `peak`, one of 11,931 mints took 1.3 s, and the slowest answer 1.8 s.
One answer was late, at 4.0 s: four networks were running, the host took 3.8 cores, and 0.6 were idle. It was of 3,000 mints, which took 0.2 to 0.5 s in `peak`.
Of the five stories that first showed this, `peak`, `blackout`, `theft` and `upheaval` passed. `slips` was not played, and had no late answer in its last run.

A machine that lacks processor time still answers late. No program can prevent that, so the tests count the work.
