Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestASenderThatKeepsReplacingDoesNotOutbidItself$'

# A filler outbid itself without end

**Found by** an independent tester, with a node that took the filler's transactions and did not pass them on for three minutes.

**How it showed.** A fill cost 4.24 dollars for a fee of 0.05, at 7.8 gwei where the going tip was 0.001.

**Cause.** The filler stopped raising its premium at 16 times the going tip, but still replaced its transaction every 3 s, and each replacement must offer an eighth more. It priced its plans without that surcharge.
By reading, the carrier of onward transfers did the same at every block.

**Fix.** The `Sender` keeps such a transaction, and sends it again, unless the new one is much smaller, or it has waited as long again as its nonce had before ([the decision](../bids-in-blocks-with-room.md)). The filler prices a fill at what its own nonce would pay.

A second reader broke the first fix, which kept the transaction for good. A node that had lost it on its way called it known ever after, so the filler and the carrier stopped.

**Cost.** While a transaction is kept, the filler sends no other fill. Its tip grows by an eighth each time that its wait doubles.
