Status: fixed
Test: go test -C lab ./e2e -count 1 -run TestAWaitForAnIDIgnores

# `status ID --wait` waited for the whole batch

**How it showed.** An independent test of the readers. It exited 1 at its timeout for a transfer that was minted.

**Cause.** It followed the transaction, and picked out the transfer afterwards.

**Fix.** `WaitOptions.Only` narrows the wait.

**Test.** It fails with the fix undone. The original case failed before the fix, and passes on the real programs.

**Cost.** None.

**The original case, since.** A payroll must now name its payer, so the case's own file pays nothing. With the columns `payer` and `direction` added to that file, and no other change, the case passes.
