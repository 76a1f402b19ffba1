Status: fixed
Test: go test ./internal/services/gateway/recovery ./internal/services/gateway/store -run 'TestARefusalOutlivesTheDatabase|TestEachRefusalIsNoted|TestAFloodOfRefusals|Schema12Refused'

# A database that had lost data had forgotten its refusals

**Found by** reading the recovery's runbook after the fix of [open-5](open-5.md). It was first called a limit, and a second reading found that it pays twice.

**What it took.** A key is refused, and its caller pays under a new one. The database is restored from before the refusal, and the refused request is sent again, or a proxy has held it. Both were paid.
A copy that lacked only refusals did not even give itself away.

**Fix.** A refusal gets a note on Brindle, as a failure does, and a recovery stores the refusals that it reads. A batch that is shut out hands its refusals to the next.
A key that 47ddc915 refused gets its note when this release first repeats the refusal, since only then is the caller told that it is final.
While the treasury has sent nothing for two minutes, a new key gets 503 in place of a refusal.

**The objection** was that an API key could spend the treasury's gas by being refused. It could already do that with payments of a millionth, which fail and are noted.
Each API key may now have 100,000 keys refused in a day, and then gets 429, which claims nothing. That also bounds the rows, which any API key could add without end.

**A wrong first try** left the code out of the note. The gateway's simulation then failed in 7 seeds of 40, since a sound request was called `invalid_request`.

**Test.** The first fails without the notes. The run on the real programs is in [final-refusals.md](../final-refusals.md).

**Cost.** About 840 gas for a refusal, and at most one empty transaction. A restored refusal has its code, which is therefore public, and no details. The refusals of the last seconds are [open-5c](open-5c.md).
