Status: fixed
Test: scripts/forge test --match-contract 'CapsAt|SharesAt|ClaimsTest' && go test ./internal/services/coordinator -run ForecastAgreesWithTheContracts

# Under a low daily cap, smaller transfers can keep the largest transfer waiting

**How it shows.** Under a daily cap of 312,500, remittances of 32,000 a day keep a transfer of 250,000 waiting for all five days of the test, although 280,500 of the cap is unspent.
Under any cap it happens while the other transfers stay within 250,000 of nine tenths. A deposit is then refunded, and a burn waits.

**How it first showed.** Under a daily cap of 277,778, the least that the contracts accepted, one remittance a day kept a transfer of 250,000
waiting for all five days of the test. It was what was left of [contracts-3](contracts-3.md).

**Cause.** Lanes 1 and 2 may spend only while all of the day's spending stays within nine tenths of the cap. The contracts accepted a cap whose nine tenths
held the largest transfer and nothing else. Under it, lane 0 could not use its tenth (M13) on a day on which the largest transfer went (M12).

**The promises contradicted each other.** Let the cap be C, the day's spending S, and the transfer x. For S above 0.9 C - x and at most C - x, the cap has room and the transfer would leave lane 0 less than a tenth.
Steady remittances keep S there for ever. Raising the least cap to 312,500 only narrowed that. The tenth has yielded, since a burn must be paid.

**Fix.** [docs/caps.md](../../docs/caps.md) has the rules, the bound and what it assumes. A lane that has had under C / 20 in 25 hours may use the last tenth.
That alone left two ways to starve it: small transfers that keep the whole cap full, and ones that keep the bucket empty. So at the Vault such a lane can claim room, which the others must leave. Under a slow bucket, the claim's last hour is its alone.
The claim is in the contract because any relayer could undo a coordinator's restraint.

**Why the bound holds.** From a claim on, the others spend at most the cap less its room. After 25 hours all older spending has come back, and the cap holds all three claims.
So the lane completes a share within 26 hours of claiming, and is due again 25 hours later. The first share may already be nearly complete, which adds one round.

**Tried and not kept.** Without the tenth, or with lane 0's spending counted against it first, a backlog of larger transfers takes the room as it comes back. Under the second, 608 of 1,200 remittances were delivered in 75 hours.
`testABacklogOfLargerTransfersHoldsUpNoSteadyRemittances` still has all of them delivered.

**Test.** The case above passes at both ends. A fuzz test has a rival claim and spend first in every hour. The coordinator's plans are compared with the bytecode on random histories, before and after a move from 530cbd75.

**Cost.** A move. Each larger lane can take C / 20 and one transfer from the last tenth in 25 hours, which under a cap of 5,000,000 or less can be all of it. While a claim stands, the other lanes have that much less of the cap.
A delivery costs 15,000 to 25,000 gas more for each of its lanes: a lone release takes 186,014 where it took 161,740, and a mint in a full delivery 8,473 where it took 8,456.
