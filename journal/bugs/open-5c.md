Status: open
Test: go test ./internal/services/gateway/recovery -run TestARefusalOfTheLastMoments

# A refusal that no block has logged yet is lost with the database

**What it takes.** The database loses commits that it had confirmed, which a synchronous standby prevents. A key was refused in the last two or three seconds before that, or the last two minutes if the treasury could not send.
Its caller pays under a new key, and the refused request comes again, against the runbook or from a proxy. Both are paid, unless they share a `ledger_reference` or an order.

**Attempt.** [open-5b](open-5b.md) cut the window from the whole age of the backup to those seconds. Two designs for the rest were worked through, and not built:

| Design | Why not |
| --- | --- |
| Answer only once the note is final, as for a failure | That takes 3 to 12 blocks, and a client gives an attempt 5 s. One refused row would hold up its whole batch. A first refusal would often arrive as a `repeat`, on which a payroll takes its next key, without end |
| Take such a request, and fail it | It is right, but every caller would learn of a limit from a later status, and the queue would hold what no limit had let in |

**Way out.** Replicate synchronously. After a loss, do not send refused requests again.

**Second reading.** The test shows the bug. The attempt is real, since it shrank the window, and that held under reorgs. The reasons against the two designs are costs, and neither was measured. The first design's last objection would go if a refusal said which request it first answered. So this can be fixed, and should be. A gateway on SQLite has no standby, so only the second way out is open to it.

**With arrivals.** [The new way in](../gateway-way-in.md) does not change this. A refusal is still answered once the database has it, and its note still follows.
