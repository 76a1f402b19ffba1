Status: fixed
Test: go test ./internal/services/monitor -run TestAFalseBacklogRaisesAnAlert

# A forged backlog was unseen

**Found by** an independent test of the fix of [attest-4b](attest-4b.md). No money is lost.

**How it showed.** Three stolen keys call `noteBacklog` with a count beyond the Vault's, while an issuer's token is short of room to mint. Nothing reported that, and on a bridge that has moved, every deposit of the lane is refunded from 31 to 55 hours later.

**Cause.** The call logs nothing, and no monitor read the backlogs.

**Fix.** With an issuer's token the monitor reads them every minute, and raises `suspicious` while one has a count that the Vault lacks at a later block. It does not pause, since a refund is safe and a pause would not clear it.

**What stays.** Only a move clears the backlog before its day is over. The Minter has 34 bytes left, too few for an epoch, and three keys can already have every deposit refunded by not signing.
The audit does not list it, since each refund ends a true deposit once.

**Cost.** One request a minute.
