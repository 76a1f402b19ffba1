Status: open
Test: go test ./internal/services/coordinator -run TestADepositThatWaitsForTheCapHoldsUpNoExpiredOne

# A long-lived deposit that waits for the daily cap leaves expired ones behind it neither minted nor refunded

**Found by** an independent test of the contracts on anvil, with 680,000 of remittances a day under a cap of 1,000,000. A deposit of 30,000 was still waiting four days past its deadline, behind one of 250,000.

**Cause.** As in [attest-4](attest-4.md), one depositor's deadline becomes that of all behind it. Here [contracts-10](contracts-10.md) keeps the first deposit out.

**Why it is open.** It needs a change of the contracts. That costs every user a move, so it goes into one version with those two. No fix has been tried yet.

**Until then.** Keep nine tenths of the daily cap 250,000 above a day's traffic.

**Test.** It offers each entry to the contracts' bytecode, as a perfect coordinator would, and is expected to fail. Without the trigger, the lane drains.
