Status: fixed
Test: go test ./internal/tools/payroll -run CoinCoversWhatItsTransactionsMayCost

# A payroll passed its check of gas, and then could not pay for gas

**Found by** an independent test of the clients. With 14% more coin than the estimate, it sent its approval and exited with 1.

**Cause.** The check used the going price. A node wants the gas limit times the fee cap, which is up to two and a quarter times that.

**Fix.** The rows that can be in flight at once count two and a half times. The refusal says how much is needed.

**Test.** It fails without the fix, and the original case now passes.

**Cost.** A payer needs that much coin, though it spends no more.
