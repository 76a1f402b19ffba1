Status: open
Test: go test ./internal/index -count 1 -run '^TestADebtThatASuccessorRestoredAndPaidIsNotCalledVoided$'

# A retired bridge's API calls a burn voided whose debt its successor has restored and paid

**How it shows.** In a second reading of [api-85](bug-api-85.md), whose fix caused it. It breaks K5. A repair of the successor, made by hand, strikes 10 of an inherited debt of 30, and the 20 is paid.
Another repair restores the 10, which is paid too. The old index leaves that burn `voided`, with the outcome `unknown`. Without that fix it said `released`, from the first payment on.

**Cause.** The index reads only a successor's payments ([api-87](bug-api-87.md)). A payment of a restored debt looks like one of the successor's own payouts to that creditor.

**Fix.** None is in. Taking the fix of api-85 out makes this case pass, but the old bug was worse: it called money paid that was not, after one wrong repair. This takes two repairs with a payment between them,
and the answer says to check the recipient's token transfers. By reading, letting later payments reopen the payout would bring the old bug back for a creditor who is paid by the successor too.
A whole fix needs the logs that api-87 does.

**Test.** That case, as an expected failure.
