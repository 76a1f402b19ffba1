Status: fixed
Test: make check-promises STORIES=theft

# The outside check does not know of the 503s that follow a rotation in an incident

**How it showed.** At 45899b9, N8 broke in `theft`: both replicas gave 238 503s for 23 transactions that waited in the robbed lanes. They began a second after the stolen keys were rotated out, and ended with the repair, 114 s later.

**Cause.** That is the cost of [api-112](api-112.md), which api.md names and the judge did not. In a second run with a trace, all five signers were heard, and the doubt returned at the block of the rotation.
**It is larger than that fix's entry suggested.** The runbook rotates stolen keys before the repair, so it follows every theft of keys, for at least the repair's timelock. No answer is wrong, so the fix stays.

**Fix.** The judge excuses that one reason, for a transfer of a robbed lane that is on the surviving branch and still waits, from a later change of that ledger's signers to its repair.
api.md also allows it for a dropped transfer, and for an index that was built afterwards. The judge does not, so those would still be reported.

The next run of `theft` failed on two more, for a deposit whose equal the thief had delivered under another number. Its own number waited until after the repair, so the judge now counts it as waiting.

**Test.** Four planted lies: that 503 for a final transfer, for a waiting one a second before the rotation and 10 s after the repair, and with another reason.

**Cost.** None.

**Tried against it.** A second reading judged the record that failed again: 17 of 17 checks were kept, and 24 of 24 lies noticed. It also asked the judge about a 503 at each second of the incident.
For the lies' waiting deposit, the new excuse runs from the rotation to 5 s after the repair, and only with that reason. It covers neither a waiting transfer of the lane that was not robbed, nor a final one of a robbed lane.
The lie about a final transfer is of a robbed lane, 50 s into the span. So each new lie is noticed for the reason that it names.
The excuse does not ask that the transaction was in a block yet, or that the reason names the right ledger, and nor did the older one. All 238 503s were for transactions that were in a block.

**Since then.** The product no longer withholds an answer for this cause, so the judge's excuse and its lies are gone, and any such silence is a breach ([judging-answers.md](../judging-answers.md)).
