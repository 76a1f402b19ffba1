Status: fixed
Test: go test ./internal/services/gateway/intake -run 'TestAReplicaWithAnOlderFileRefusesForGoodOnlyWhatNoOtherPays|TestAnOlderReleaseCallsNoRequestMalformed'

# A replica refuses for good what another has accepted, so it is paid twice

**Found by** three independent testers of 0.4.0, as booth-1, wrench-2 and tally-6.

**How it showed.** A route is added by restarting the replicas one at a time. A restarted one stored a payment for the new route, and its answer was lost.
The retry reached one with the old network file, and got 400. The manual says to send such a payment under a new key, and the recipient of 100 had 200.

**Cause.** The replica judged by its own file, neither looked the key up nor stored the refusal, and gave an answer that means "never".

**Fix.** Every answer that is given before the database sees a request was gone through.

| Depends on | Refusal | Now |
| --- | --- | --- |
| The file | An unknown `route` | 503 if the database has that route. Otherwise 403 `forbidden`, which leaves the key as it is |
| The file | An unknown `onward` | 503 if the database has that route. Otherwise a stored refusal |
| The file | An order that names no route, and is signed for one that the file lacks. It looked forged | The signature's refusal is stored. If the key is that of a route which the replica does not serve, the answer is 503 |
| The file | An account in `Trestle-Account` that only another replica's file declares. It was 404 `not_found` | 403 `forbidden` |
| The release | An unknown field or value | The replica first reads the database, and answers 503 if a later release has migrated it. So a release that accepts more must raise the schema |
| The clock, the nodes, limits and fees | | These were stored already |

An order from the treasury stays a plain 400, since the database fixes each route's treasury.

**Not chosen.** Storing an unknown route's refusal under the first route: a request for `cedr` would be compared with that route's payments, and could be taken for the repeat of one.
A 503 for every unknown route: a typing error would be retried until the caller's deadline. A 400 after a look at the database's routes: the same request, held up
by a proxy or sent again, is paid once the route has been added.

**Cost.** A forged signature uses up its key, and its answer waits for the refusal to be final. A malformed request waits up to 50 ms for the shared read.
