Status: fixed
Test: go test ./internal/services/coordinator/onward -run 'TestAParcelIsNotOfferedAgain|TestTheLargestParcel'

# Six of the first 1,750 new seeds with several routes failed on the carrier

None lost money. They had three causes.

| Seeds | What happened | Change |
| --- | --- | --- |
| 2000101415 | The second Vault had passed a transfer over. The carrier's node was slow to give the log that said so, and the carrier paid to offer the transfer again. In the test it did so in every block | A parcel that has been in a call is not sent again until the logs are read up to the head |
| 2000100170 | A parcel cannot be sent in parts, and its call was larger than `max_tx_bytes` | A file with `[onward.key]` must allow 14,000 bytes, which hold the largest parcel. The simulation draws no less for a network's home ledger |
| 2000100622, 749, 1024 and 1569 | The simulated node counted the coin that a call carries against its fee cap. go-ethereum's `checkTxFee` takes only the gas and its price | The simulated node does as go-ethereum does. The product did not change |

With those changes, seed 2000100514 stalled. Its node was slow and gave six blocks of logs at a time. The carrier asked for more after each success, so half of its requests were refused, and it seldom reached the head.
It now keeps a span for 16 pages after a refusal, and gives a parcel back without waiting for the logs.

Seed 2000102263 then failed by the judge's mistake. A flooded route delivered an onward burn only after the simulated hour had passed, and the judge wanted it given back at once, which the Forwarder forbids.
The judge now wants that of every transfer that was held before the hour, and wants a later one to go on if it can.

**A wrong guess.** The first fix for the first row waited for the logs only after a call's receipt. The seed still failed, because its carrier had given the call up for lost, and it had run all the same.

**A second reading** accepts both changes to the simulation. go-ethereum's cap is on the fee alone. The least size of a transaction is now a rule of the config file, so a smaller one is no longer a valid case.
It accepts the judge's change too: every transfer that was held before the hour must still end, and the Forwarder refuses to give a later one back.
