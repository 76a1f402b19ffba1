Status: fixed
Test: go test ./protocol -count 1 -run '^FuzzEveryRowOfATableIsALot$'

# One forged lot stops the audit, the repair and the API's index

**Found by** an independent tester.

**How it shows.** Three stolen keys deliver a fast deposit whose lot's terms begin with a byte other than 1. The monitor pauses. The audit then gives no verdict,
`trestle admin repair` fails with "the log of a fast deposit's lot is missing or false", and the index stops at that block. The log never goes away, so the backing stays frozen.

**Cause.** The Minter hashes all 32 bytes of the terms, and checks none. `ParseLot` dropped the first byte and `Terms` wrote 1 there, so Go worked out another header and found no lot.

**Fix.** `Lot` keeps that byte, and the index stores it. Every 64 bytes are now a lot, which is what the test checks. A check in the Minter would not help 0.4.0's contracts.

**Cost.** None. The index's bytes for a true lot are the same as before.
