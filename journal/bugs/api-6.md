Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneClientsStreamsStarveNoOther$'

# One client starved every other event stream

**How it showed.** One address resumed 32 streams from an old block. An honest stream fell 66 s behind, and was not ended.

**Cause.** All streams took turns at two readers, so that address got 32 turns in 33.

**Fix.** A client's streams queue among themselves first, so each client gets an equal share. A stream that has lost 10 s and
three blocks against the head is ended, so that its client tries the other replica.

**Test.** One case for each, which fails without it.

The original load was rerun at peak, with deliveries that wait for their confirmations: the honest stream stayed 0 s behind.

**Cost.** One client uses one reader at a time. Behind a proxy, all clients are one unless `client_header` is set.

**Tried against it.** Someone with many addresses still gets a share for each. Honest streams are then ended, and not left to lag. A
second reading read the fix and ran its test, and tried nothing else.
A further reading opened the 32 streams from as many IPv6 addresses of one network. The honest client still had the second turn.
