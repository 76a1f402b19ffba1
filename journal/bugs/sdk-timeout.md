Status: fixed
Test: make sdk && npx tsx --test sdk/test/failover.test.ts

# The SDK could wait for a hanging replica of the API without end

**How it showed.** The outside check's merchant never hung up on a stream, and the SDK had the same line. With a replica that accepts a request and never answers,
`getTransfers` then waited until its caller gave up, and did not ask the other replica after 10 s. No answer was false.

**Cause.** It passed `AbortSignal.any([signal, AbortSignal.timeout(…)])` to `fetch`. Node 20 holds both of those weakly, so a garbage collection in those 10 s removed the timeout.

**Fix.** The API's client now keeps a timer of its own, as the gateway's did, and both share that code. The test collects garbage while a replica hangs.
