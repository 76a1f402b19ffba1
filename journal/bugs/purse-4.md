Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'TestEveryCallOfTheSDKGetsItsTurnAndEnds/many_.*_API'

# An SDK client without Brindle's transport sent 25 text deposits a second, and failed some

**Found by** an independent test of the clients.

**How it showed.** Of 1,000 concurrent `send` calls, up to 18 ended with `cannot_tell`, and the rest took 41 s. With 530cbd75 all were sent in 10.5 s.

**Cause.** Since [sdk-instant](sdk-instant.md) each call asked `/v1/instant-payments` by itself, and spent 1 of `node_rate`. Refused calls retried in no order, 30 times.

**Fix.** A sender's concurrent calls share requests of up to 50 texts. Requests take turns, and are given up only after 30 s in which the API has served none. A treasury's look-ups of cancelled texts, which failed at the first 429, take the same turns. If a shared request gets a 503, each call asks alone, since one text can cause that.

**Cost.** Such a deposit or look-up waits up to 100 ms for others. Different senders still need a request each.
