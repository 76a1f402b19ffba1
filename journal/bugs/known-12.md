Status: fixed
Test: make test-sdk-errors

# One lost `eth_chainId`, or a long `Retry-After`, hangs the SDK

**Found by** a reading of viem's code.

**How it showed.** With a node that never answers its first request, or answers 429 with `Retry-After: 3600`, a call ignored its signal, and later calls waited for the same request.

**Cause.** viem joins a request for the chain ID to any that is open, and sleeps for as long as the header says. A wallet has no timeout. No signal reached a request.

**Fix.** `plumbing/deadline.ts` ends each request but a wallet's prompt after its transport's timeout and 20 s, and turns viem's joining off. `actions/abortable.ts` fails a call's requests when its signal aborts, so it ends at once and starts no other.

**Cost.** A timer for each request. It was not measured.
