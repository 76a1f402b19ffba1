Status: open
Test: go test ./internal/services/coordinator -run TestALargeRefundFreezesNoBurn

# The refund of one large deposit freezes every later burn of its lane

**Found by** an independent test of the contracts on anvil, with 680,000 of remittances a day each way under caps of 1,000,000. A burn of 30,000 was not released for two days.

**Cause.** A deposit of 250,000 never fits ([contracts-10](contracts-10.md)), and expires. Its refund does not fit the Vault's daily cap either, and a refund never expires.

**Why it is open.** It needs a change of the contracts. That costs every user a move, so it goes into one version with contracts-10 and [attest-4](attest-4.md). No fix has been tried yet.

**Until then.** Keep nine tenths of the daily cap 250,000 above a day's traffic.

**Test.** It offers each entry to the contracts' bytecode, as a perfect coordinator would, and is expected to fail. Without the trigger, the lane drains.
