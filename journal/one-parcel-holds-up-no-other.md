# One parcel holds up no other

The carrier puts a ledger's parcels in one call, so whatever is wrong with one of them fails all. In 0.4.0 each failure had its own cure:

| Failure | Cure | What was wrong |
| --- | --- | --- |
| Too much gas | Halve all of that Forwarder's calls, until some succeed | At the end it blamed the token ([keel-4](bugs/keel-4.md)) |
| A fee above the limit | Leave out the highest lane | It saw only the mean fee ([onward-fee-limit](bugs/onward-fee-limit.md)) |
| A revert | Close the route for 5 s | The same parcel was in the next call |
| Too little coin | None | Nothing went on for an hour ([keel-2](bugs/keel-2.md)) |

## Options

None of the first three was built or measured.

1. **Add a cure for coin.** The next kind of failure would have none again.
2. **One call for each parcel.** Nothing is shared, but every parcel pays for a transaction, and a round of 32 calls carries 32 parcels.
3. **Only halve.** It cannot see a costly transfer among cheap ones, since that call does not fail.
4. **Read the terms, and halve what still fails.** This was chosen.

The second Vault's terms give each parcel's fee, and say whether it would take anything. That sorts out the usual cases without a further
simulation. Any other failure halves the call within the same step, depth first, and a parcel that fails alone rests for 5 s to a minute.
Only the reverts that are known to be true of a whole route, such as `BridgePaused`, are not halved. After 16 parts no further second half is tried,
so a token that refuses everything costs about 25 estimates for each call, and closes the route for 5 s.

A parcel is the smallest thing that the Forwarder sends on. So a transfer still waits for a costly one in its own parcel.

## Numbers

With 0.1 coin in the key and a parcel whose fees were 0.12, a later transfer of 10 dollars took 9.0 s, against 8.8 s before that parcel.
In 0.4.0 it had not arrived after 75 s.
