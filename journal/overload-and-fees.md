# Overload, the burst bucket, and fees

## An expired deposit spends only the burst cap

**Problem.** An audit offered the Minter 11% more than its daily cap for five days. It minted 9,000,000 on the first day and nothing on the other
four. Once the queue was an hour long, every deposit expired before its turn, and expired deposits spent the cap just as mints did.

| Option | Result |
| --- | --- |
| Expired deposits spend both caps, as before | 9,000,000, then 0, 0, 0 and 0 |
| They spend neither cap | The audit measured a steady 9,000,000. But three keys could queue forged refunds without any limit |
| **They spend only the burst cap** | At least 95% of the cap in every 25-hour window, which `Overload.t.sol` checks at each of 160 points |
| Refuse deposits at the Vault when the queue is too long | Not built. The Vault cannot see the Minter's cursor, so it would need a second signed message, or a second cap that counts transfers twice |

The price is a weaker statement of P4, which [SECURITY.md](../SECURITY.md) gives exactly. What a thief can take in a day is unchanged, because a
forged refund still spends the Vault's caps. Users are warned off chain instead: a quote says how long the caps would hold a transfer, and the
clients refuse a deposit that would expire first.

## The size of the buckets

A thief takes a full bucket at once, and then the refill until the pause lands. Both buckets held 40,000,000, so the loss was 44 to 52 million on each
ledger. The refill has to stay at 1,000,000 a second, because a ten-minute outage at peak leaves 120,000,000 waiting, and 800,000 a second above new
traffic clears that in 150 s.

- The Vault takes deliveries once every 12 s, so a bucket smaller than 12,000,000 would waste refill. The thief gets one bucket for each Ashgrove block.
- The Minter's bucket only has to smooth the deposits of one Ashgrove block, which are 2,400,000 at peak and 7,200,000 at three times peak. Those take
  five Minter blocks, in which 5,000,000 and four seconds of refill are enough.

[measured-version-1.md](measured-version-1.md#with-three-keys-stolen) has the measured losses.

## Fees, and what still costs too little

One wallet with 250,000 can send it back and forth until lanes 1 and 2 have no room left (finding B3), and dust costs its sender less gas on Brindle
than it costs the coordinator on Ashgrove (B5). Each lane now has a fee, which is set at deployment and goes to a fee recipient. It does not go to
whoever lands the delivery, because an attacker could then land its own and get the fee back.

| Attack, at the default caps | Transfers needed | Fees paid |
| --- | --- | --- |
| Use up the daily cap of lanes 1 and 2 | 7,200 round trips of 250,000, or 72,000 of 25,000 | The lesser of 7,200 × and 72,000 × that lane's two fees |
| Then use up the tenth that is kept for lane 0 | 200,000 round trips of 1,000 | 200,000 × lane 0's two fees |
| Make the coordinator pay for dust | Any number | The attacker loses on each, if the fee on the source exceeds 31,000 gas at the destination's price |

So each lane's fee should cover one delivery's gas, and should rise in proportion to the lane's limit, or the attacker picks the cheapest lane. At one
basis point of the limit (0.10, 2.50 and 25 dollars), stopping the large lanes for a day costs 360,000 dollars.

**B3 is priced, and not prevented.** With zero fees, which stay possible, the attack works as before. A deposit that is sent straight to the contract
while the Minter's cap is spent expires and is skipped on time, but its refund still waits for room under the Vault's cap, for up to 25 hours. Letting
refunds bypass that cap would let three keys forge refunds without limit.
