# The changed tests of the SDK, the web app and the outside check

The SDK's reading and sending were rebuilt after 9d57691, and about 45 of its scenes were deleted or changed. Someone who wrote none of that read each old test against
its replacement, and asked: is every outcome that is still promised tested as strictly? The withdrawn claims, and why no program can keep them, are in [old-promises.md](old-promises.md).

## The SDK and the web app

| Old tests | Verdict |
| --- | --- |
| `heads.test.ts`, and the scenes of a node that was just cut off, lags a little, or has a slow clock beside it | They claimed that a block is the newest, which is withdrawn. `lagging node` and `own payment at a lagging node` hold each answer to the block that it names. **They ask for less:** a balance may be up to `maxHeadAge` old, or older by as much as the clock is slow |
| `link.test.ts`, `tag of another branch`, `tag of a node that lags`, `tag caught up since` | They needed one URL to mix two nodes, which is withdrawn. **They ask for less:** such a URL can make the SDK call another payment of a reference final too soon. `finality tag` and `payment of another branch` are unchanged |
| `switched chain and back`, `switched chain for a new block` | As strict: `another chain's block` allows no answer |
| `never indexed on an idle ledger`, `never indexed beside a replica that is behind`, `slow denial` | The API's waits are gone. `replicas that cannot tell` keeps both outcomes: a 503 ends no wait, and hides no 404 |
| `stuck payment`, `hidden mempool`, `remembered payment`, `silent mempools`, `own stuck attempt`, `stuck batch under a fee cap` | Stricter. The payment gets through, once, from a client that remembers nothing and may not read the mempool |
| `stuck stranger`, `stuck nonce` | **They ask for less, by design:** a stuck transaction of another program with the same key is now replaced. A healthy one, and a wallet's, are still left alone |
| `lying mempool`, `cancelled payment`, and the other `remembered` scenes | As strict about money: what was cancelled is never offered again, and is not paid. The cancellation itself may be replaced |
| `waiting its turn` | **Half was lost.** The old scene also showed that a payment in line follows a rise of the base fee, once. `outgrown in line` restores that, with the exact fees |
| `wallet that the node has no code for` | As strict: nothing is sent. Only the words of the sponsor's first refusal differ |
| `drained sponsor with falling nonces` | It now ends by its signal, and keeps its bound of ten nonces. `drained sponsor with receipts denied` still shows that `submit` stops by itself |
| The web app's `lost payments` | It limited look-ups that waited for a block, and none does now. The new scene settles every row |
| `two tabs`, `other account`, and the lost reply in `app.test.ts` | As strict. Two of them block the look-up by reference to keep the outcome unknown, and `reload after sending` has the other case |

**Tests whose API is given an hour of `max_head_age`.** A replica now answers 503 once a ledger has made no block for 8 s, where it used to answer and say that it was behind.
`TestPayoutServicePaysEachReferenceOnce` halts a ledger and then waits for the API to say `confirming`, so it could hang on a slow machine. The longer age changes no assertion, and
the kills, the reorg and the count of the tokens' events are the same, so it is as strict. The other tests of the SDK and the web app with one healthy replica got the same setting: `halted ledger` asks
for a quote during a halt, and the form sends nothing after a 503. The two tests of a replica that is behind keep the default.

A second reader checked that change, by reading alone: **each test is as strict about its outcome.** It alters only the replica's `max_head_age`, and no assertion, fault or deadline.
No scene of those tests expects the real replica to be behind: those that need a 503 or `behind` make up the reply. The SDK's own limit on a node's age is unchanged.
Two things are no longer exercised there. Above five minutes a replica skips its wait at the start for a block that was due, and a block may wait 30 s for the other ledger's index.
And a replica that fell over 8 s behind by its own fault would now fail these tests only through their deadlines. None of them asserted either.

## Bugs that the reading found

Each has a scene that failed without its fix.

| Bug | Scene |
| --- | --- |
| A payment that the node would never take held its nonce for good after five blocks, and every later payment of the key waited behind it | `refused for good` |
| The old blocks of a node that was catching up counted as passing a transaction over. The tip rose 7.6 times in 15 blocks | `node that catches up` |
| After one refusal, another payment took the freed nonce and left a copy of itself to revert: six transactions for five payments | `refused in a crowd` |
| Equal reads are merged, so one request that a wallet never answered held up all later ones | `lost request` |
| A sponsor whose node lagged was told that the sender had sent a batch since it signed | `lagging sponsor` |
| A quote said `would_expire` of a lifetime that `send` takes. The API now judges the lifetime, and the SDK guesses nothing | `TestStatusesAndQuotesFollowTheFinalityTag` |
| The web app closed a payment in silence after showing "Not paid", if a reorg took it out and brought it back | `unseen through a reorg` |

The first idea for the third bug was to keep a nonce through every refusal. That would have made the first bug certain, and looking for that regression found it in the code as it was.
So a nonce is kept through three refusals.

A balance seemed to take three round trips, at 321 ms with nodes 100 ms away. It takes two, which `halted ledger` now counts. The benchmark gave the SDK HTTP and the Go client a WebSocket,
and the lab's link delays the opening of a connection. Both now use a WebSocket, and take 208 and 210 ms.

## The outside check

This was checked by reading alone. The judges of money, signers, ledgers, obstacles and errands are unchanged, and so are the checks of streams, webhooks and the time to deliver.
Answers are held more strictly: by hash, with no 5 s of doubt, in incidents too, and within 3 s. The list in [judging-answers.md](judging-answers.md) of what it no longer asks is of withdrawn claims.
One of them matters to an operator: **through nodes that were just cut off, the audit may call a robbed bridge sound,** as of blocks from before the theft.

When it was read, the judge asked for less than before, or than is promised, in these places that no withdrawn claim explains:

1. Nothing required `pending` or `reorged` ever to be said.
2. `reorged` passed for a transaction whose only block survived, and was later than `as_of`.
3. A successor's statuses were not held to recent blocks.
4. A payment's `as_of` could be absent or false.
5. A 503 for a look-up of final transfers was excused while the reader was behind.
6. One replica alone could meet the count of readers that were asked with `min_block`.

The judge also excuses the reason `stale` just after a restart beside a signer that hangs. That asks for no less: the API's manual names the case, and 9d57691 was excused there by its `behind`.

### After those gaps were mended

The changes from dd30d90 to d8d72e7 were then read against the manuals, by someone who wrote none of them. Nothing was run.

| Gap | Verdict |
| --- | --- |
| 1 | Closed, in `outages`. The command and both replicas must each say `pending` and `failed`, and one of them `reorged` |
| 2 | Closed. The transaction must have had a block that was lost, though the judge does not ask that it was lost before the answer |
| 3 | Closed. A successor's statuses go through `blocksAreRecent` |
| 4 | Closed for a payment that has a stage. One whose stage could not be told need only name its own block, and no fault has to explain that |
| 5 | Closed for a hash that the same reader has already called final. A first look-up of a final transfer, and one that is `failed`, are still excused |
| 6 | Closed, except in `denials`. There the SDK's balance counts as a reader, so the command, the SDK and one replica would do |

| New allowance | Verdict |
| --- | --- |
| A replica may say `reorged` of a transaction that returned and reverted | It is what api.md now says, and the command is still exact. **It asks for less:** api.md also promises `failed` whenever the nodes can be asked, and neither a look-up nor a list is held to that |
| `degraded` is wrong for a stall only once the destination's named block shows it | Exactly api.md's rule for `stalled` |
| A reader may name an older block of the destination, if the newest does not fit the source | **Wider than the product.** The Go client goes back only for a status that would be `held`, which client.md did not say and now does. The judge also excuses balances, quotes and audits, and statuses in other lanes. The answer must still be true of its blocks, and within `max_head_age` |
| A replica may refuse a `min_block` of either ledger while it holds a block back | **Wider than api.md,** which excuses only a block that waits. The judge no longer looks at the height, so for those 8 s it also excuses a height that the replica already has |

| Story | Verdict |
| --- | --- |
| `denials` | As strict. The look-up while both ledgers stand still is now of a final transfer. The large deposit that it used before had had time to become final too. So neither version asks there about a transfer that is under way |
| `blackout` | As strict. The command is no longer asked about a transaction before there is one |
| `upheaval` | **It asks for less,** in every story: a signer that is still halted after its 90 s gets another 90 s, from the end of any recovery. It must still become ready |
| `peak` | The traffic, the faults and the limits are the same. **It asks less often:** each of four askers waits 3 s between runs of `trestle status`, where it waited 0.5 s |

None of these lets an answer pass that is false of the blocks that it names.
