# Keys in a cloud's KMS

**The problem.** An operator could keep a key in a file or a PKCS#11 module, and many keep theirs in AWS KMS or Google Cloud KMS.
Both sign on secp256k1, but give DER with either s and no recovery ID, over a network that can throttle or hang. Their libraries
are large, while `trestle status` must answer within 100 ms and the Go client is linked into other people's programs.

## Which libraries

Each row is a static, stripped `trestle` that links the calls to fetch a public key and to sign. Start is `trestle --version`, 100 runs
of each in turn on 4 cores at the lowest priority. The machine was busy, at a load of about 40 in the first series and 100 in the second.

| Linked | Size | Start, median | Start, worst | Memory at start |
| --- | --- | --- | --- | --- |
| Neither | 37.7 MB | 25.5 and 28.4 ms | 51 and 42 ms | 24 MiB |
| `aws-sdk-go-v2`: `service/kms` and `config` | 41.9 MB | 31.0 and 35.4 ms | 62 and 48 ms | 28 MiB |
| `google.golang.org/api/cloudkms/v1` | 41.6 MB | 28.3 and 31.9 ms | 51 and 63 ms | 29 MiB |
| `cloud.google.com/go/kms/apiv1`, by REST | 43.4 MB | 31.4 and 35.2 ms | 50 and 62 ms | 29 MiB |
| **Chosen: the second and fourth rows** | 48.2 MB | 34.5 and 38.5 ms | 51 and 60 ms | 33 MiB |

A build with an empty cache went from 214 to 262 s of CPU, and from 61 to 65 s on the clock. That is one run of each, under different loads.

The wrong guess was that Google's REST-only package would leave gRPC out. It links gRPC through the authentication library, with 434
packages against 475. It saves 1.8 MB and 3 ms, but Google marks it as deprecated, so the supported package won, with its REST transport.

Two options were not built. Writing the four requests by hand would leave us to maintain each cloud's ways of finding credentials,
which are most of the code. A separate release behind a build tag would save 10 ms and 10 MB, but operators already choose between two releases.
Parsing the contracts' ABIs at start costs more than both libraries, 12 to 15 ms, and is the place to look first.

## Who links them

`internal/plumbing/keys` holds the settings, the retries and the verification, and knows a cloud only as two methods. Importing `kms/awskms` or
`kms/googlekms` supplies those, as with a driver of `database/sql`. Google's library also adds two pages to `http.DefaultServeMux`,
which is one more reason why `client` must not link it.

The tests began in `internal/plumbing/keys`. `go mod tidy` then added both clouds to the `go.sum` of the lab, which links neither, because tidy follows
the tests of dependencies. They are now in `kms/`.

## One loop of retries

The libraries' own retries are off. Google's gives a signature 60 s, and retries 503 and 504 but not throttling. Ours tries four times, for 2 s
each, with pauses of 0.1, 0.2 and 0.4 s. That is 8.7 s, under the 10 s after which a signer's feed reports a stuck step. It retries
every failure, including a signature that does not verify, so there is no list of errors to keep. The price is 0.7 s before a refusal is reported.

If a file of credentials is named, nothing else is tried. Left alone, AWS's library skips a file that it cannot read, and Google's takes an empty one
for no setting. Both would go on to the machine's own identity.

An AWS alias was accepted at first. A running service would have refused the signatures of a moved one, but the next start would have taken
the new key in silence, and a payer with a new address pays its references again. So only a key's own ARN is taken.

## What a signature of 100 ms costs

At first a step signed one checkpoint after another, as it still does with a hardware module. `TestScaleASlowKeyKeepsUp` counts the signatures of the real signer, with all transfers
in one lane, and multiplies by 100 ms.

| Source | Transfers a second | Signatures a block | Time a block |
| --- | --- | --- | --- |
| Blocks of 12 s, checkpoints of 490 | 300 | 9 | 0.9 s |
| | 1,500 | 38 | 3.8 s |
| Blocks of 1 s, checkpoints of 360 | 300 | 2 | 0.2 s |
| | 1,500 | 5 | 0.5 s |

From that we concluded that a signer keeps up at five times peak, and did not build parallel signing. The wrong guess was that keeping up is enough.
A signer publishes nothing until a pass is signed, so that time is added to the latency, and after a restart it signs again all that is waiting.

## Measured, and eight at a time

`keys.SignAll` now makes a KMS key's signatures in rounds of eight. The signer uses it for a step's height checkpoints and for each lane's, and `txmgr` for a group of
transactions. The goroutines belong to package `keys` and end before it returns. Any other key signs in turn on the caller's goroutine, so the simulation stays deterministic.
No other width was tried. Eight signs a lane's pass of 32 in 0.4 s, and a larger burst would take more of an account's quota.

`five-peaks-kms.toml` puts every key behind the stand-in for AWS KMS, with 100 ms for a signature, and restarts each of the three signers once. The short copy has 72 s of traffic,
100,000 users, two confirmations on Ashgrove, and its restarts at 32, 48 and 64 s. Each row is one run on 10 cores.

| Run | Keys | Mint p50 | Mint p99 | Release p50 | Release p99 | Longest wait |
| --- | --- | --: | --: | --: | --: | --: |
| Short | In files | 4.94 s | 10.89 s | 7.01 s | 12.11 s | 12.11 s |
| Short | KMS, in turn | 9.94 s | 18.89 s | 10.10 s | 21.16 s | 23.16 s |
| Short | KMS, eight at a time | 5.95 s | 10.96 s | 7.04 s | 13.11 s | 13.11 s |
| Whole | KMS, eight at a time | 5.93 s | 10.97 s | 7.05 s | 12.29 s | 14.23 s |

Signing in turn kept P5, but cost 8 to 9 s at p99. Signing side by side costs up to 1 s. An earlier run of the whole `five-peaks.toml`, with no delay and no restarts, had p99s of 10.10 s and 12.13 s.

The gain is the signer's. These runs had about three deliveries to the Vault in a block, and a coordinator forms groups only beyond 16 pending batches, so signing a group side by side is shown only by its unit test.
The first 16 are still signed in turn, because each learns from the node's answer to the one before. The gateway was run with its key in the KMS only under a light load.
