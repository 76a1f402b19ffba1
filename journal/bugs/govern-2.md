Status: fixed
Test: go test ./internal/services/coordinator -run TestTheForecastAgreesWithTheInboxAfterARepair

# After a repair, the coordinator charges voided entries to the caps, and true burns wait

**Found by** an independent test of the admin's runbooks. A repair had voided three burns of 225,000. A burn of 26,000 behind them was not released, with 195,000 of daily room.

**Cause.** The forecast did not know which entries were void, and stopped at the first that seemed not to fit.

**Fix.** On a bridge that has had a repair, the coordinator reads the void marks of the chunks that it holds. One function, `window.need`, says what room an entry takes, and also fixes [attest-5](attest-5.md).
The test plays random thefts and repairs on the contracts' bytecode: the inbox must take every batch, and refuse the entry at which the coordinator stops.

**Cost.** After a first repair, at most one more call for every 256 entries.
