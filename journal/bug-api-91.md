Status: open
Test: go test ./internal/api -count 1 -run '^TestAClientsDenialsLeaveTheNodesToItsOwnLookups$'

# Over HTTP, a client that asks for a few unknown hashes has its other lookups refused

**How it shows.** In a second reading of [api-90](bug-api-90.md), on the limiter alone, with its defaults. A client made ten lookups of pending transactions a second. With two unknown hashes a second as well,
159 of 720 lookups and 28 of 120 denials were 429s. With one in 1.5 s, 4 of 40 denials were. Without the charge for the check, none was. Another client's lookups were never refused, and by reading, nor is one that the index answers.

**Cause.** A slot's denials go on together when its block comes. At seven requests each, eight of them spend the client's burst, and the rest take its rate as it comes.

**Why it is open.** It is a delay, and only for that client. Without the charge, one client can spend the provider's quota for all, which is worse. A fix needs another reserve in the limiter, and was not tried.

**Until then.** List the replica's nodes by WebSocket, or raise `node_rate`. Ask again after a 429.

**Test.** One slot's denials at two a second, beside lookups by that client and another, as an expected failure.
