Status: open
Test: scripts/forge test --match-test testExpectedFailureNoForgedBacklogRefundsLaterDeposits

# A forged backlog is unseen, and has every deposit refunded for a day

**Found by** an independent test of the fix of [attest-4b](attest-4b.md). No money is lost.

**How it shows.** It takes three stolen keys, a bridge that has moved, and a moment in which an issuer's token has no room for the largest transfer. They call `noteBacklog` with a count beyond the Vault's.
From 31 to 55 hours later every deposit of that lane is refunded, even if the keys have been replaced. Only another move clears it sooner.

**Why it is open.** The Minter believes a quorum about the Vault's count, as about everything else, and has 34 bytes left for an event or an epoch. Three keys can already have every deposit refunded by not signing, so the fix stays.

**Fix left to try.** A monitor could alert when `backlogOf` has a count beyond the Vault's outbox, which would give 31 hours' notice.
