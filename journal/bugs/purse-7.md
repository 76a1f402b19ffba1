Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'TestEveryCallOfTheSDKGetsItsTurnAndEnds/cancellation_with'

# An SDK client with only Ashgrove's transport was told to repeat a `cancel` that could never succeed

**Found by** an independent test of the clients.

**How it showed.** `cancel` of a deposit's text ended with `unconfirmed` every time, and `lookUp` with `invalid_config`. Both worked in 530cbd75, and the changelog's upgrade step named only deposits.

**Cause.** Such a client cannot see an instant payment, so it can truly say neither `unused` nor `cancelled` ([sdk-instant](sdk-instant.md)). `cancel` turned every error of that check into `unconfirmed`.

**Fix.** `cancel` still stops the deposit, and then gives `invalid_config` with what the client lacks. So does a treasury's without Brindle's transport. The upgrade step names both actions. The refusal of `lookUp` stays, since only Brindle has the fact.

A second reader confirmed that the refusal is a limit.
