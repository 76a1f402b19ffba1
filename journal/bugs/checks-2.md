Status: fixed
Test: make check-promises STORIES="debts theft"

# The outside check did not record the restarts of signers with new keys

**How it showed.** At 8511a00, N8 called five slow statuses in `debts` and `theft` unexplained.

**Who was wrong.** Both. The stories restarted signers through `reconfigure`, which records nothing, so the judge could not know that fewer than three were up. But most of each wait came after they were back,
which is the client's fault ([outside-26](outside-26.md)). Recording the restarts alone would have hidden that, since a fault excused a wait of any length that met it.

**Fix.** `reconfigureSigner` records the restart as a kill, which ends once both feeds give a head. The story does not wait for that, so its timing is the same.
An outage of the signers now excuses only the part of a wait for which it lasted. The rest has the usual limit, in every story.

**Test.** A planted lie in `debts`: an answer 9 s after the third signer is back. In a run of `debts` before the fix of outside-26, with the restart added from the signer's log, the new rule still found both slow statuses, 8.0 s after it.

**Cost.** None. Other faults still excuse a wait of any length that meets them.

**Since then.** The product no longer withholds an answer for this cause, so the judge's excuse and its lies are gone, and any such silence is a breach ([judging-answers.md](../judging-answers.md)).
