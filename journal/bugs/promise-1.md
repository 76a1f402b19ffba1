Status: fixed
Test: go test ./internal/services/gateway/store -run TestARequestThatIsAsideIsDueOnceNoEarlierOneHasItsSubjects

# A refused webhook request never came again under its ID

**Found by** the outside check's `gateway`, in a whole run whose record was not kept. One more run at 47ddc915 passed. So the two causes below were found by reading, and which one that run met is not known. Neither loses an event.

**The likely cause is the judge.** A request that is set aside and fails again is also tried a payment at a time, under new IDs. The receiver then takes either the parts or the whole, and the other IDs never come again.
docs/webhooks.md said so, but the judge required every ID to be taken. With the story's receiver, which refuses a tenth of the requests and all of them for 10 s, the real sender on a simulated clock left such an ID in 200 of 200 runs, and lost no event.
The story probably passes when it does because it freezes a replica a second into that outage, and if that is the sender, no request fails often enough to be divided.

The record now has each request's events. The judge accepts an untaken request only if it was divided after two refusals and the receiver took every event in its parts, or if it is such a part and the receiver took the whole.
In 40 of those simulated runs that explains all 2,677 untaken IDs. A new planted lie, a divided request that loses a payment, is noticed.

**The other cause was the product's.** Events that wait behind a request that is aside are packed apart. A replica that took a round over asked again which those were. If that request had been taken meanwhile, it packed the same events into other requests, with other IDs.
The round now records a bit for each such event, and the test fails without that.
