Status: fixed
Test: make check-promises STORIES=rivals

# The outside check accused a signer that it had just restarted

**How it showed.** At 8511a00, S6 broke in `rivals`: signer 3 abstained for a second with no known cause.

**Who was wrong.** The check. The story restarts three signers to give them TLS, and reads their feeds at once. A signer abstains until it has caught up (S3).

**Fix.** Those restarts are recorded, as in [checks-2](checks-2.md). They get the 10 s that S6 allows after any fault, and S3 now judges them too.

**Test.** A planted lie: that signer abstains 11 s after it was back.
