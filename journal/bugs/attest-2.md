Status: fixed
Test: go test ./internal/services/coordinator -run 'TestALargeRefundFreezesNoBurn|TestSteadyBurnsJustUnderTheCap'

# The refund of one large deposit freezes every later burn of its lane

**Found by** an independent test of the contracts on anvil, with 680,000 of remittances a day each way under caps of 1,000,000. A burn of 30,000 was not released for two days.

**Cause.** A deposit of 250,000 never fits ([contracts-10](contracts-10.md)), and expires. Its refund does not fit the Vault's daily cap either, and a refund never expires.

**Fix.** The shares and claims of [contracts-10](contracts-10.md), which has the cost.

**Test.** The coordinator delivers that story to the contracts' bytecode. In the second test smaller burns take 95% of the cap, and a rival delivers each as soon as it fits.
The script that found it passes, adapted as that of [attest-1](attest-1.md) was. Its large deposit is now minted, so only the Go test has the refund.
