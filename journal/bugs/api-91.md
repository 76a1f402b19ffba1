Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAFloodOfLookUpsIsAnsweredWithinTheNodeRate|TestAFewClientsCannotTakeAllOfTheNodes)$'

# Over HTTP, a client that asks for a few unknown hashes has its other lookups refused

**How it shows.** In a second reading of [api-90](api-90.md), on the limiter alone, with its defaults. A client made ten lookups of pending transactions a second. With two unknown hashes a second as well,
159 of 720 lookups and 28 of 120 denials were 429s. With one in 1.5 s, 4 of 40 denials were. Without the charge for the check, none was. Another client's lookups were never refused, and by reading, nor is one that the index answers.

**Cause.** A slot's denials go on together when its block comes. At seven requests each, eight of them spend the client's burst, and the rest take its rate as it comes.

**Fix.** A denial that has waited for its block leaves a quarter of the client's burst to its other lookups, and waits for the rest.

**Test.** One slot's denials at two a second, beside lookups by that client and another, which was the expected failure. None of them is refused.

**Cost.** A slot's denials end about half a second later. By reading, a client that keeps asking for more than its share, half of `node_rate`, now has its denials refused first.
Ten lookups and two unknown hashes in every second are just over that share by default.

**Tried against it.** The limiter's other tests. No flood was run over HTTP.
A second reading saw the test fail without the fix. By reading, a denial that waits holds only its own client's place in the queue, and the smallest `node_rate` reserves nothing, so no denial waits for ever.

**Since then.** A denial no longer waits or needs the nodes, so none is refused ([api-answers.md](../api-answers.md)).
