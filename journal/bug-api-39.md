Status: open
Test: go test ./internal/api -count 1 -run '^TestAFewClientsCannotTakeEveryDenial$'

# A few clients can turn everyone's denials of a hash into a 429

**How it shows.** In a second reading of [api-35](bug-api-35.md). Ten clients ask for unknown hashes, within `node_rate` in all. Another asks for one, waits for the block, and gets a 429
where a 404 was due. In a model of six slots, two clients that asked as often as they could had 5 of a third's 40 such lookups refused. No answer is wrong.

**Cause.** Denials queue in order for their half of `node_rate`, before a client's modest share is looked at. Those of one slot also spend that share at once, which leaves none for the client's next lookup.

**Why it is open.** A fix is possible, and the one that was tried was not finished. It had denials poll for their turn, with the modest share first and charged to the others. Beside 2 to 20 clients it refused
one of 6,000 lookups, but it gave up the queue's order, and had up to 1,024 requests poll twenty times a second. It needs a queue that serves clients in turn.

**Test.** The ten clients, against the limiter, as an expected failure.

**Tried against it.** Nothing more.
