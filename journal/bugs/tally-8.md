Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestALastLedgerThatIsUnreadOrBehindErasesNoEnd

# A shallow reorg put an onward payment in doubt that had succeeded

**Found by** an independent tester, with a reorg of two blocks just after the end, while the last ledger's node was out of reach.

**Cause.** After any reorg, the ends that were seen at a dropped block are described again. An onward payment whose last ledger cannot be read is
described as `sent`, and that was taken for another end. A last ledger whose nodes lag gave the same.

**Fix.** That check judges only what the route's own two ledgers show. It takes the payment's anchor away, so the check of last ledgers compares
the rest once it can read them.

**Cost.** One more commit for such a batch, after a reorg.
