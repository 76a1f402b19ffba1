# Installing

## The problem
Everything had been tested from inside the repository. From outside it, the Go module needed a `replace` that no page mentioned, and the SDK's package had no README or licence.
A release was a bare program, though the manual's next step used files from `ops/`. `trestle init` refused any chain but three. The options below were judged by reasoning, and only the chosen ones were built.

## What `init` takes from a node

| Setting | Choice |
| --- | --- |
| The chain's ID | Read. A preset's ID selects that preset |
| `min_block_time` | Not measured. Past blocks show the usual gap and not the least, and too high a value pauses an honest bridge. So it is `"0s"` |
| Finality | A blank. At first the tag was chosen if the finalized block lay between the first block and the head, but [a node cannot prove that](issuer-and-installing-review.md) |
| `deepest_reorg` | A blank. Ethereum's 6 would look like advice, and on a rollup no number is right |

## Compose
The image has a user of its own, and the old `docker run` line needed other paths, other node URLs and key files that this user could read. So the file that
`trestle doctor` had checked was not the one that ran. The Compose file instead gives the container the host's user, paths and network. That gives up the network's isolation, and needs Linux.
Docker Compose's `config` accepts each service's file. No engine was at hand, so none was started.

## The Go module
Its name is no real host. A `replace` by a folder works, but pins nothing. Go takes a module path that ends in `.git` for a repository, and git's `insteadOf` can point that at any URL,
a local one included. So the manual replaces the module by `trestle.example/trestle.git` at a commit, and `go.sum` pins its contents.

## The SDK's codes
A class for each cause would have added over twenty exports, and the classes already answer another question: where is the money? So the cause is a `code`.
Failures of nodes and wallets get theirs in one wrapper around each action. Inside an action they stay viem's own errors, which the sending loop inspects.

## A pooler
`trestle doctor` did not open the API's database at all. One connection cannot show a pooler that shares sessions, since it gets the same session back each time.
So the probe prepares a statement, holds that session in a second connection's transaction, and runs the statement on both.
