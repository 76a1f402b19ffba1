Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestAForgedRefundThatIsSetOffAgainstARestorationIsNotCalledReleased$'

# The client called a forged refund released that a plan had set off against a restoration

**How it showed.** In random histories, in a second reading of [outside-16](outside-16.md). A call made by hand struck a burn of 30, a forged refund of 10 was parked, and the plan restored 20.
The client called both `owed`, and then both `released`: 40, of 30 paid.

**Cause.** It took a forged refund for struck only if the repairs since had lowered the debt in all. The replay also let that refund's amount reopen true payouts while it still stood.

**Fix.** A forged refund is `voided` once any repair has changed its creditor's debt. Until then its amount reopens nothing.

**Test.** That case, and one in which the 30 is restored by hand and the plan then strikes 10. Both failed before the fix.

**Cost.** By reading, the status of a parked refund takes a few more requests if its creditor's debt was restored.

**Tried against it.** 25 of 500 histories with forged refunds showed more than was paid or owed, and none after the fix. Nor did those that added forged payouts and a handover.
A second reading saw both cases fail without the fix. If the forged refund is paid before the plan sets it off, it stays `released`, and the burn was `voided` ([clients-71](clients-71.md)).
After a restoration by hand, the refund has no status until Brindle is repaired. The random histories were not kept, and were not run again.
