Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestALostKeyPaysOnNoOtherRouteBeforeItsOwnIsRecovered|TestALostLinkThatIsShownLate'

# A key that the database has lost could pay again on another route

A key paid on Brindle, and the database was then restored from an earlier snapshot. Brindle's ledgers showed the loss, so that route answered 503. Cedar had been idle since the snapshot, or had been recovered alone, so it was open.
A caller that sent the key with `"route": "cedar"` was paid again, where it should have got a conflict.

**Cause.** Nothing that Cedar could read recorded that the database had moved on, and nothing recorded that a loss was unread.

**Fix.** Both facts are now recorded.

- With several routes, a route that has accepted a key sends a link on the home ledger within one block and a second. A batch of deposits is such a link, so a busy route pays nothing more, and neither does an idle one. After two minutes without a link, the route takes no new keys.
- Before a replica opens a route, it compares *every* route's chain on the home ledger with the database, whichever routes it serves. It asks no other destination.
- A loss puts a row in `gateway_losses`, which that route's recovery deletes. While there is one, no route takes a new key. The others still send, follow, and answer repeats.
- A loss is believed if the home ledger, a receipt or the database itself shows it, or if a destination shows a link that only this database can have made, and that is newer than any it has sealed. Any other unknown link stops its own route alone.

`TestALostKeyPaysOnNoOtherRouteWhileItsOwnIsDown` in `lab/e2e` plays it with an instant payment, a disk that goes back, and a frozen Brindle.

| Option | Why it was not built |
| --- | --- |
| Refuse new keys on all routes while any needs a recovery | One destination that lies would stop every route, and one that is down shows no loss |
| Refuse them while any route has yet to compare with its destination | A ledger that is dead at start-up would stop all routes |
| Every route sends an empty batch on its own destination after any has accepted a key | It costs an idle route a transaction a second, and misses a route whose process or ledger was down meanwhile |

## What cannot be had

**1. A loss of only the last seconds, while the route's destination is out of reach.** Take two histories, in both of which all replicas die and Brindle then cannot be read.
In the first, nothing is lost. In the second, an instant payment is accepted, paid on Brindle, and lost, all between two blocks of the home ledger, with nothing of it left in a mempool there.
The database, the home ledger and Cedar are the same in both. If Cedar takes new keys, it takes that one in the second history. If it does not, a dead Brindle stops it in the first.
The only way out is to send nothing on a destination before a home block has recorded it, which takes 12 s, where an instant payment is promised in 2 s.
So the gap is a copy whose *every* lost key is under about 25 s old: 13 s until the link is sealed, and a block. It closes once Brindle shows the lost link with its log.

**2. New keys on Cedar, after a loss, while Brindle stays down.** Cedar must then tell Brindle's lost keys from new ones, so some bytes of each key must be on a ledger that it can read.
Eight bytes cost 320 gas on the home ledger, where a whole release costs 484, and at 1,300 a second they would add 5,000,000 gas to blocks that are at their target. The last seconds would still be missing.
Lost data is beyond the fault model, so the gateway stops new keys and names the route. `recover --keys-keep-routes` takes the operator's word in place of Brindle's.

## A second reading

This was done by reading the proofs and the code, and no new case was run.

**The first proof holds for some window, and not for its width.** A link on every other *destination* would cut 25 s to two or three, at the cost in the table. Closing it needs a payment on one route to wait for another's ledger, which the routes' independence forbids.
The window is up to two minutes while the treasury cannot send on the home ledger, since that is when the route stops taking keys.

**The second is a limit.** It is a true pause that names its cause, so it needs no proof.

**One part could be fixed, and was.** At first a destination was believed until a starting replica had caught up with it. One that was down, and then showed a made-up link, stopped new keys on every route.
The transaction's signature would not prove a link, since customers choose some of the bytes that the treasury signs, and an old link could be shown again. So a link's ID now has its time and a code from a secret in the database.

**A reading of that fix found a hole, which is closed.** The destination was asked for the link once, and had two seconds. If it missed them, its route was stale, so it was never asked again, and the others took lost keys until a recovery.
It is now asked until it shows a link. The test fails without that. The stamp itself is sound, but it goes by the leaders' clocks: a link proves nothing if its maker's clock was behind the copy's newest link. The home ledger still shows that loss a block later.
