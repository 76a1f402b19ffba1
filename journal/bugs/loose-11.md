Status: fixed
Test: scripts/forge test --match-test invariantThreeKeysGetOnlyWhatTheBooksAndTheCapsAllow

# No random run had stolen keys or a spent cap together with fills, fees, rows or onward transfers

**Found by** the review of 0.4.0.

**Fix.** `RobbedRoutesTest` plays the actions of `RoutesTest` on two routes whose daily caps are 312,500. A thief with three keys adds entries of all six kinds, makes up lots, and changes waiting deposits.
The books follow each entry as it is delivered, and stop where a cap must. Apart from the books, the supply's growth and the Escrow's outflow must stay within the daily cap in any 24 hours.

**Result.** Eight seeds of 800 actions found no bug in the contracts. The runs catch two planted bugs that let fast and onward entries pass a spent cap.
The books were wrong twice: a delivery needs the lot of the entry at which a cap stops it, and a share of zero is paid even to a refused account.

**Not covered.** Lane 2, an issuer's token, and a delivery of two lanes near a cap. `Promises.t.sol` has lane 2 and several lanes, with plain transfers.

**Cost.** About 10 s of one core in `make contracts`.
