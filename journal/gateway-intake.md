# How does the gateway take a request?

A replica has two cores for 3,000 single requests a second, and its leader needs one of them to send and follow. That leaves 330 µs for a
request. Half of the requests carry a signature. Each also names money, so a request that two parsers could read differently must be refused.

## Parsing

| Option | Outcome |
| --- | --- |
| huma's own validation of the body | Not built. It parses a body twice, and fails a whole batch for one bad payment |
| `encoding/json` with `DisallowUnknownFields` | Not built. It takes the last of two `amount`s, matches `AMOUNT`, replaces invalid UTF-8, and names no field when an address fails |
| **go-json-experiment/json**, the source of Go's `encoding/json/v2` | One pass. It refuses all three, and gives a pointer to each fault |

huma still routes, checks queries and writes the OpenAPI file, from the same Go types that the decoder fills. Its error type is a global, which the
status API shares, so a transformer gives errors the gateway's shape instead.

## What a request costs

From CPU profiles of `go test ./internal/services/gateway/intake -run XX -bench Accept -benchtime 20000x -cpu 2`, one run each, on an AMD EPYC that other work had
overloaded. They include SQLite and leave out the socket.

| Request | CPU in all | Decoding and checks | Of that, the signature | The store |
| --- | --- | --- | --- | --- |
| From the treasury | 92 µs | 14 µs | | 31 µs |
| An order, with cgo | 240 µs | 105 µs | 82 µs | 42 µs |
| An order, without cgo | 440 µs | 284 µs | 268 µs | 32 µs |

So 1,500 + 1,500 a second take about 0.5 core with cgo, and 0.8 without. The plain release has no cgo, and the `-pkcs11` one has it. Only the signature is worth
work. I guessed that decred's secp256k1 4.4.1 would beat the 4.0.1 that go-ethereum asks for. Alternately, 5,000 recoveries took 1.08, 1.24 and 1.07 s of CPU
with the old one, and 1.39, 1.15 and 1.12 s with the new. The version stays.

The signature is recovered here, so that a forged order gets a 400. A contract's signature can also have 65 bytes, and only a node can check it. Asking a node
whenever recovery fails would let any forged order cause a request. So the caller says `contract_account`, and every other stored order is known to be signed.

## Refusals that must spare a retry

A caller takes a 4xx to mean that no money moves. That would be false if a first attempt had been stored, and its retry met a limit, an expiry, a full queue or a
changed configuration. So `validate` refuses only what could never have been accepted. The verdict of `admit` goes to the store, which applies it only to a new key.

## When the queue is full

A measured sending rate is zero on an idle gateway, and jumps with every 12 s block. So a queue is full by two plain rules: its length, against a configured rate,
and the age of its first payment. The second catches whatever the first misjudges, such as a pause or costly orders. Instant payments have only the first rule,
because they are meant to wait minutes for a refill.

## Mistakes found on the way

- `float = 25000`, without quotes, was read as 0.025 dollars: the TOML decoder fills an integer type without calling its `UnmarshalText`. It is now an error.
- An instant payment above the whole float was accepted. It would have waited for ever, with all later ones behind it.
- The Go client followed a redirect, such as a proxy's from http to https. That turned the POST into a list, whose 200 passed for an empty payment.
- It also called a 401 a refusal after another replica's answer had been lost, which can happen while a secret is being replaced.
