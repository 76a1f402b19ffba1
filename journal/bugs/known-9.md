Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestAKeyThatCannotSignRaisesAnAlertBeforeItIsNeeded)$'

# The monitor did not notice that its key could not sign

**Found by** a review of docs/operating.md.

**How it showed.** With a key that refuses to sign, no alert fired. That was seen in a test, and not with a real KMS.

**Cause.** The monitor signed nothing until it had to.

**Fix.** It makes a test signature every 30 s. A failure raises `cannot_sign` and fails `/readyz`, and `MonitorCannotPause` pages for it.

**Test.** It fails on 530cbd75's logic.

**Cost.** 2,880 signatures a day.
