Status: fixed
Test: make check-promises STORIES=debts

# The outside check let a restarted signer take 90 s to give a head

**How it showed.** In a second reading of [checks-2](checks-2.md) and [checks-3](checks-3.md). A signer that took 11 s more to give a head after its restart passed N8.

**Cause.** The fault ended when the signer gave a head, so a slow signer made its own excuse. Before those changes it had none.

**Fix.** It is a breach if that takes over 10 s. In `rivals` and `debts` it took 0.8 to 2.4 s.

**Test.** That lie, planted in `debts`. The judge missed it without the fix.

**Cost.** None.

**Tried against it.** Those two stories keep N8. A further reading found that it only adds to what the judge demands, and ran no new case.

**Since then.** The product no longer withholds an answer for this cause, so the judge's excuse and its lies are gone, and any such silence is a breach ([judging-answers.md](../judging-answers.md)).
