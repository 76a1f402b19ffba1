Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestTheCommandsWorkWithANodeDown)$'

# With one of two nodes down, `--wait` gave up as soon as it had sent

**How it showed.** `trestle deposit --wait` printed "sent in transaction" and exited 1, "a reorg may have undone the payment". The manual
says that a wait goes on. A `Pay` that was repeated did the same.

**Cause.** The fix of [clients-2](clients-2.md) lets `Send` report an earlier payment only if it is final or the nodes are current.
`Pay` began with `Send`.

**Fix.** `Pay` goes on to its wait, which proves the end for itself.

**Test.** It failed on the code before the fix.

**Cost.** None.

**Tried against it.** With one of three nodes down, the test also pays, reads a balance and asks for an unknown hash.
A further reading ran the test and read the fix, and found nothing.
