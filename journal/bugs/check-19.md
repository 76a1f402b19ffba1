Status: fixed
Test: make check-promises STORIES=outages

# Two of the outside check's planted lies depend on luck

**Found by** the outside check, which missed two of the 130 lies of `outages`.

**Cause.** One lie needs an answer about a deposit that a reorg then dropped. Of 299 answers that said `confirming`, 38 were of deposits that a reorg moved, and none of one that it dropped.
The other takes checkpoints from a signer's last long page. Their delivery was 11 s old, so the signer was free to let go, and the lie was true.

**Fix.** The first, and its twin that denies the payment, take a moved deposit if none was dropped. The second takes a page whose checkpoint was undelivered 3 s before. No check changed.

A second reader confirmed that the check is as strict.
