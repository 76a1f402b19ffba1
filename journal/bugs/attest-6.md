Status: limit
Test: go test ./internal/services/monitor -count 1 -run '^(TestThreeUnwatchedKeysTakeAtMostTheSumOfTheDailyCaps)$'

# With no monitor, three keys take a daily cap from each ledger

**Found by** an independent test of the contracts and the quorum.

**How it showed.** Under daily caps of 1,000,000, three keys took 900,000 dollars and 900,000 tokens, and queued 4,500,000 of refunds by forging expired deposits.

**Cause.** Each inbox has a cap of its own, and an expired deposit spends only the Minter's burst cap.

**Two caps cannot be made one.** A ledger learns of the other only from the signers, who are the thieves. Suppose that honest traffic can move A on Ashgrove in a day, and on another day B on Brindle.
The keys show each ledger the checkpoints of its own such day. Neither can tell that from the honest day, so they move A + B. One limit can therefore only be two fixed parts, which the two caps are: set their sum to what may be lost.

**A limit on the refunds was built, and undone.** Expired deposits were free of the Minter's daily cap only up to an allowance. The Minter cannot tell a forged one from a true one, and a lane is consumed in order, so the limit held up true ones too. Two reviews measured that:

| Allowance in 24 hours | What it did to honest users |
| --- | --- |
| A quarter of the cap for each lane. The keys queued 225,000 | At 120% of the cap, nothing was minted from the third day on. After one batch of five caps, a deposit waited 76 hours, where it had been minted at once |
| One cap for all lanes | That deposit waited 30 hours, and another lane, at half of the cap, 14 |

That needs no stolen key, so it is worse than this bug. Forged refunds are paid within the Vault's daily cap, so they add nothing to a day's loss, and a repair voids the rest.

**No rule for honest signers helps.** They could sign no payout once the Minter has parted from their own Ashgrove node. But three keys are a quorum: the test takes both caps without one honest signature, and the keys can sign their forged refunds as well.
Once the keys are replaced, the repair voids those refunds. The rule would also cost something: an Ashgrove node on a wrong branch would take its signer out of payouts, and not only out of deposits. So it was not built.

**What is promised.** The brief says that three signers "can move no more than the daily cap", and P4 in the README that "the daily caps limit what can be taken".

| Reading | Result |
| --- | --- |
| Each ledger's cap bounds what is taken there | It holds |
| One cap bounds the dollars that leave in a day | It holds. Forged tokens and refunds become dollars only through the Vault's cap |
| One ledger's cap bounds the dollars and the tokens together | Not promised. By the proof above it cannot hold while honest traffic may use that whole cap, and the other direction moves anything |

The proof covers the refunds too, since a day of overload shows the Minter as many expired deposits. No fix is left to try.

**Settled.** P4's daily cap is each ledger's own. SECURITY.md states the sum, and `trestle deploy` and `trestle admin status` show it.

**Test.** The keys forge a fifth more than each cap, and get more than one cap and no more than the sum. It does not queue the refunds.

**Cost.** None.

A second reader checked that argument, and found no hole in it.
