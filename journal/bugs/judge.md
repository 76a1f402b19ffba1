Status: fixed
Test: make check-promises STORIES=upheaval

# The outside check failed on a mistake of its judge

**How it showed.** `make check-promises` exited 2. In `upheaval` the audit named 34 unbacked entries and the judge expected 33. The 34th was the paid
refund of a deposit that a reorg had taken away, so the audit was right. The judge also blamed a validator for accepting a transaction just after it had been sent SIGSTOP.

**Cause.** The judge expected only deposits to lose their backing in a reorg. And a process runs on until one of its threads has handled the signal.

**Fix.** The audit must name a refund of a vanished deposit if the token paid it, and no other refund. A freeze begins once the kernel reports every
thread as stopped, and the run fails if that takes a second, since nothing is judged meanwhile. Blocks must still resume within 5 s of the signal.

**Test.** Three lies about refunds are put into each record of `upheaval`, and two about a freeze into each of `outages`. With the old rule for refunds
put back, the judge missed "a paid refund of a vanished deposit that the audit missed". The old dating of a freeze failed only by chance, and was not seen to fail again.

**Cost.** None.

**Tried against it.** A second reading found both checks a little too loose, and they were narrowed ([outside-runs.md](../outside-runs.md#a-second-reading-of-the-replaced-checks-and-the-narrowed-excuses)).
Another read each later change to the judge, and narrowed five ([changed-checks.md](../changed-checks.md)). At e44edd5, `upheaval` and `outages` passed, and every lie was noticed.
