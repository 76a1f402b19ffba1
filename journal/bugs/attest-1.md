Status: fixed
Test: go test ./internal/services/coordinator -run TestADepositThatWaitsForTheCapHoldsUpNoExpiredOne

# A long-lived deposit that waits for the daily cap leaves expired ones behind it neither minted nor refunded

**Found by** an independent test of the contracts on anvil, with 680,000 of remittances a day under a cap of 1,000,000. A deposit of 30,000 was still waiting four days past its deadline, behind one of 250,000.

**Cause.** As in [attest-4](attest-4.md), one depositor's deadline becomes that of all behind it. Here [contracts-10](contracts-10.md) keeps the first deposit out.

**Fix.** Those of both entries: the first deposit has its lane's share, and otherwise expires after 26 hours. They have the costs.

**Test.** The coordinator delivers that story to the contracts' bytecode. The script that found it passes, once it no longer requires every remittance at once: with the large transfer, its traffic exceeds the cap.
That is the chosen cost of the shares. The large deposit is then minted, so only the Go test reaches its expiry.
