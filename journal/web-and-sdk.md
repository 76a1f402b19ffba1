# The SDK, the web app and the demo's wallet

**The problem.** The demo needs a funded account in a browser with no extension, and `trestle` must hold no key.

| Option | Against it |
| --- | --- |
| The API signs, or hands out a test key | it holds a key, and has a switch that production must not flip |
| The link carries a key, and the app signs | every real deployment would take a stranger's key from a link; the nodes would need CORS; and the test would miss the path that real wallets take |
| A proxy of the lab's adds an EIP-6963 provider to the page, and signs | the demo's address is not the API's own |

Only the third was built. The app cannot tell it from an extension, and the browser test steps in at the wallet's requests:
to decline one, to lose a reply, or to hold a deposit while the admin refuses its recipient. So refunds and pauses are
tested without a race. It has no prompts, though, so [a scripted wallet](sending-without-gas.md#testing-what-a-wallet-does) was added later.

**Who is believed.** The Go client follows a transfer through nodes and feeds. A browser wallet sees one ledger at a time,
so the SDK follows through the API instead. It never lets the API decide to send: `pay` resends when the source has no
successful receipt, and then only if the reference's flag is unset. An API that lies can misreport an end, and cannot
make the SDK send. The rest is [as in Go](paying-once.md).

**Polling, not streams.** The API can stream one transaction, but `wait` and the timeline poll. One path then serves IDs,
hashes, paged batches and failover between replicas. It costs the page a request a second, of the 200 that an address may send.

**Size.** The script is 260 KB, or 88 KB as served, and most of it is viem and what that imports. The three contracts' whole ABIs are 58 KB; the
SDK generates only what a sender calls, which is 6 KB, and a change to the rest does not make the committed bundle stale.
The plots are SVG written here, since two line charts and some bars did not need a library.

**Can the payout test fail?** Two bugs were planted in the built SDK.

| Planted | Result |
| --- | --- |
| after a reorg, resend under a new reference | failed on the tokens' events: all ten amounts moved twice, at both ends |
| hash the reference differently in each process | failed, but only by timing out |

**What was wrong at first.** The screenshots showed a step titled "Confirmed" at five of eight blocks, and axe found a page
with no heading while its server was away. The banner said that a pause stops all new transfers, but an unpaused Vault
still takes deposits while Brindle is paused; it is the app that declines to send them.

## Answers as of a block

**The problem.** A balance and every refusal waited for a new block, for the signers' time and for the signers' head, to prove that the node was current.
That cannot be proved ([clients-24](bugs/clients-24.md)), it took up to a block's time, and it made a balance depend on the API and on three signers.

An answer now names its block, and `readHead` is the one place that calls a node behind: its block is too old, or comes before the caller's own payment.
The verdict is stored with the block when it is read. Checking it later, against what the client has seen by then, would let one call's payment turn another's refusal into "cannot tell".

Twenty calls each, on loopback, with a light network and a busy machine:

| | First | Median |
| --- | --- | --- |
| balance (three requests, the last two at once) | 43 ms | 8.6 ms |
| quote | 10 ms | 5.0 ms |
| unknown hash | 7 ms | 5.7 ms |
| empty list | 3 ms | 3.4 ms |

- `balance` now returns an object, which breaks its callers. A second function would have kept one that names no block.
- `min_block` goes only to the routes that show payments. On `/v1/status` it would turn "this replica lags" into a 503, just when the web app's banner needs it.
- A transfer carries the blocks of its own page. The first version gave a whole batch those of its last page, which is false of the earlier ones.
- No quorum was built. The SDK takes one viem transport for a ledger, often a wallet, and has never claimed to outvote a node.
- Of the links between blocks, one request is left: is the payment's block the node's block at that height? An honest node needs it too, when a reorg comes between two reads.

## One loop, and who owns a nonce

The loop checks the ledger, builds the call, and asks the nonce's owner whether it is due. The owner is the wallet, or the SDK for a raw key.

| When another transaction blocks a key | Against it |
| --- | --- |
| Find it in the mempool and send it again, as before | It needs methods that providers hide, and caused ten bugs ([sdk-4](bugs/sdk-4.md)) |
| Always start from the first free nonce | A fee that is a tenth higher would at once replace another process's healthy transaction |
| Replace it with an empty transaction, as the Go client does | A second kind of transaction to price and follow. It does spare the gas of one revert |
| After five blocks, move one waiting payment down to that nonce | The payment's first transaction reverts later |

Only the last was built. The payment keeps the nonce while its offers are refused. Otherwise each of 256 waiting calls would try in turn, each starting from the lowest fee.

A raise is computed from the offer that proved too low, and not from a count of attempts. With a count, five refusals for a limit that no fee cures took a tip from 1 to 11.4 gwei. It now stays at 1.5.

## Many calls from one key

1,000 concurrent deposits on a light network with 2 s blocks. These are single runs on a busy machine, except the second row's three:

| | Failed | Seconds | Requests to nodes |
| --- | --- | --- | --- |
| Before | 0 | 73 | 36,082 |
| Now | 0 | 32 to 33 | 4,385 to 5,145 |
| Now, without merging and queueing requests | 0 | 62 | 31,568 |
| Now, without the limit of 256 calls under way | | stopped after 130 | |

2,000 calls of `pay` all ended, in 114 s. Calls poll on a common tick, so that their equal reads overlap and merge.
We expected signing to be the limit. It is under a tenth of the time, and a third goes to decoding logs, because each call decodes all of its sender's logs in its block.
That grows with the square of the calls in a block, which is probably why the run without a limit did not end. It was left, as part of how a sender's history is read.

Overlapping batches make each other revert, and overlapping approvals overwrite each other. So each of those takes all 256 turns. A deposit is exempt if the allowance covers every call that is waiting.

The SDK's source went from 2,308 lines to 2,407, generated files aside: the rule for references, the queue and `minBlock` are about as long as what was deleted.

## The web app's open payments

A payment was followed by its transaction, which the browser may never hear of. It is now looked up by sender and reference.

- "None so far" settles nothing by itself. But the call that a wallet is given expires after an hour, so a block from an hour after that shows that it will not be paid.
- Closing a found payment silently would be worse than the fault: the visitor has seen an error, and would send it again under a new reference. So it stays as a notice, and counts as an equal payment, until its page has been opened.
- The form asks for a new quote when it is submitted. Waiting for the one on the screen would still let through one that is five seconds old, or whose refresh has failed.
- `1.000` is refused, and not just shown more clearly, since a button's label is easy to miss. `12 50` became 1250 because the field was trimmed after each key.
- The first label for a dropped payment, "Paid by another transaction", made a phone's list scroll sideways. The browser test's check of widths caught it.

## What the SDK's calls cost

These are a new client's costs until its first transaction is sent, or until its answer. They come from [timing.ts](../sdk/test/timing.ts), with nodes on
loopback, on a 32-core machine that other work had overloaded. The check of the recipients is not counted in them: it adds a request to each ledger for every 256, and no round trip.

| Call | Small | Large |
| --- | --- | --- |
| `send` | 42 ms, 14 requests | |
| `sendBatch` of numbers | 1: 91 ms, 13 requests | 500: 93 ms, 18 requests, 992 gas each |
| `sendBatch` of texts | 1: 35 ms, 13 requests | 500: 315 ms, 16 requests, 24,600 gas each |
| `submitBatch` of burns in windows | 1: 54 ms, 13 requests | 500: 2.1 s, 31 requests, 16,200 gas each |
| `submitBatch` of other burns | 1: 29 ms, 13 requests | 500: 238 ms, 88 requests, 55,600 gas each |
| `lookUp` of numbers | 20: 18 ms, 4 requests | 10,000: 201 ms, 13 requests |
| `cancel` | 1: 19 ms, 9 requests | 150: 49 ms, 9 requests, 28,200 gas each |
