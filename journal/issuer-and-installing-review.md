# A review of the issuer's token and of installing

It covers the work in [issuers-token.md](issuers-token.md) and [installing.md](installing.md). Each fix has a test that failed without it.

## The monitor

| Found | Fix |
| --- | --- |
| With Ashgrove's node 40 s behind, a mint that a burn hid was not paused. The search gave way to undecided deliveries for a minute at a time, and then read some 4 of the 60 new blocks. Its list of unread ranges grew by one a minute | Only Ashgrove's search gives way to those. It does so because anybody can fill a block with `Transfer` logs, and only a minter can log a `Mint` |
| Under a finality tag, a block was read once it had its confirmations, and never again, though a reorg could still replace it. The search of the Escrow's outflows shared that code | After a reorg or a restart, the blocks above the last tag seen are read again. The bookmark has one more optional number |
| A failed query of one block was repeated without a wait, with every kind of token. Each can take 4 s | It backs off, as it did before |

Waiting for the tag would also have fixed the second, but would have delayed those pauses by a quarter of an hour or more.
The bridge's own token and that of version 1 cost no request on Brindle.

## Installing

- `init plan` chose `finality_tag = "finalized"` and one confirmation if a node's finalized block trailed its head. A node that merely counts back from its head passes that test,
  and the setting is permanent. We deleted the probe, so `init` takes only the chain's ID from a node.
- The SDK's wrapper passes every `TrestleError` through, so it changes none of the classes that the first manual named. Reading every action, we found no new way for a `RefusedError` or a
  `CannotTellError` to follow a payment of the same call. `listTransfers`, `getStatement` and `answer` threw a bare `SyntaxError` for a page that was not JSON, which now has a code.
- The manual's test took 76 s in a shallow, detached clone with warm caches. It now starts from the project's `go.sum`, which spares it the checksum database for those modules.

## Statements
`trestle statement --check` agrees with FiatToken's events for mints, instant payments, and single, batched and signed burns. Our first try failed, rightly:
its period held a dollar that the issuer had minted and burned before the deployment.

## The replaced tests
The Go client's test of an issuer's token keeps its assertions, the SDK's keeps its scene, the manual's test keeps both assertions about the first example, and the thefts on anvil keep their amounts and limits.
`init`'s cases of a tag at the head and at the first block went with the probe. The case that remains demands blanks even for a tag that looks sound.
