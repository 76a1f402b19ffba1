Status: open
Test: go test ./internal/services/gateway/store -run TestALostKeyPaysOnNoOtherRouteBeforeItsOwnIsRecovered

# A key that the database has lost can pay again on another route

A key pays on Brindle, and the database is then restored from an earlier snapshot. Brindle's ledgers show the loss, so that route answers 503. Cedar was idle since the snapshot, or has been recovered alone, so it is open.
If the caller now sends the key with `"route": "cedar"`, it is paid again, where it should get a conflict. Until Brindle is recovered, the daily limits on Cedar also lack what was lost.

It needs a caller that changes a request under its key. It does not happen while the database itself shows the loss, as a dump or a copied SQLite file does, or if a replica has kept running.

| Option | Why it was not built |
| --- | --- |
| Refuse new keys on all routes while any needs a recovery | One destination that lies about the treasury's last batch would stop every route until an operator came. And a route whose ledger is down shows no loss, which is just when a caller would try another |
| Also refuse them while any route has yet to compare the database with its ledger | That closes it, but a ledger that is dead at start-up then stops all routes |
| Let only a sign on the home ledger stop all routes | It misses a loss of payouts alone, and a route whose own process is down. It would also stop again a route that had just been recovered alone |
| Have every route send an empty batch after any route has accepted a key | Each would then see the loss on its own ledger, so this is the one to build. It costs an idle route a transaction a second, so it needs a cheaper form first |

**Until then,** never change a request's `route` under its key, and recover all routes together when their ledgers are up.
