Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestAnEstimateCoversWhatItsBatchesTake$'

# A payroll's check of gas was a third too low

**Found by** an independent tester, with 24,000 rows and a payer who had a tenth more coin than the check asked for.

**How it showed.** The run stopped with 3,750 rows unsent, for lack of gas.

**Cause.** It priced rows as plain texts, at 30,000 gas, where a row takes 48,000. Under Amsterdam a row takes 224,000.

**Fix.** The estimate takes the kind of order, and its prices and its batches' size from [the tariff](../one-tariff.md).

**Cost.** It is about 14% too high under Osaka, and 4% under Amsterdam.
