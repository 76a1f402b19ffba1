Status: fixed
Test: go test -C lab ./e2e -run TestTheSDKSendsFastAndOnward

# The web app paid a filled deposit again after a reorg

A filler paid a fast deposit of 55 dollars, and a reorg then dropped it. The form listed it as "Not paid", and said that the same reference could not pay twice. Sent again with Fast off, it paid the recipient a second time, and the filler was never repaid.

**Cause.** The guard of [refill-speed](refill-speed.md) asks the destination's nodes, and was silently skipped by an SDK client that has none. The web app is such a client, since it reads through a wallet that is on the home ledger.

**Fix.** That client already asks the API about each text, and the answer now lists the text's dropped deposits that have a fill. It costs no further request. The form lists such a payment as delivered, and keeps it open.

**What remains.** A replica knows a dropped deposit only if it read its block, and the SDK asks it only about texts. Without a transport for the destination, a numbered reference is therefore not guarded. The filler's limit bounds that loss, which is part of [refill-speed-3](refill-speed-3.md).

The SDK's quote also counted a dropped deposit that was filled as one that fillers had passed over, since it has no time of sending. It now leaves those out.
