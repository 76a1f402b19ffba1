Status: fixed
Test: go test ./internal/plumbing/webhook -run TestTheSameQuestionHasANewIDEachTime

# A screening hook that remembers its answers holds a payment for ever

**Found by** an independent test with a hook that gives its stored answer to a `Webhook-Id` that it knows, as docs/webhooks.md allows. It got 20 questions under one ID, and the payment was still held 40 s after its release.

**Cause.** A question's ID was the hash of its body. That suits an event, which is the same fact each time, but the answer to a question can change.

**Fix.** Each question has a random ID. The screening hook is the only receiver that is asked anything; events keep their IDs across retries.
