Status: fixed
Test: go test ./internal/services/gateway/intake ./internal/services/gateway/store ./internal/tools/payroll -run 'TestARefusalIsFinal|TestARefusalOutlasts|Schema12Refused|ThatTheGatewayHasRefused'

# A refused request was paid later, if it had no `Trestle-Sent` or its callers' clocks differed

**Found by** an audit of [use-3b](use-3b.md). The manual's own `curl` had no such header.

**Cause.** A refused key could be tried again, so only the header told a new try from an attempt that a proxy had held.

**Fix.** A stored refusal is final for its key, in either spelling and with any body, and is never pruned. Later requests get it again with `repeat`, by which a payroll knows to take the row's next key.
Keys that 47ddc915 had refused stay refused. See [final-refusals.md](../final-refusals.md).

**What is not stored, and why that is safe.** A malformed request is refused whenever it arrives. A 429 or 503 claims nothing. A 401 or `forbidden` speaks for one attempt only, and the manual and both clients say so.
A stranger's public order stores nothing, since anybody can submit a signed order until it expires, whatever the gateway says.

**Test.** They fail without the fix.

**Cost.** Refusals must outlive the database: see [open-5b](open-5b.md), and [open-5c](open-5c.md). A caller needs a new key after a refusal. Each refused key keeps about 250 bytes on PostgreSQL.
