# The journal

Each file records one decision: the problem, the options, what was measured, and the wrong guesses. A file and its figures
describe the time of its decision, and [the manuals](../docs/README.md) describe the present. "Peak" is 300 deposits and 300 burns a second,
and "version 1" is the contracts of 9d57691.

An option that was built and lost is in the history, at the commit that its file names. The work between 7c56a28 and f64462f was joined
into that one commit, so a hash that git does not know, here or in the manuals, names a step within it.

Each bug has a file of its own, `bugs/ID.md`, which starts with its status and the command that runs its test.

## The protocol

| File | What it found |
| --- | --- |
| [evm-contracts](evm-contracts.md) | The rules are Solidity contracts with no proxy, and the stand-in ledgers embed go-ethereum. |
| [checkpoints](checkpoints.md) | Signers sign a running hash, so a batch of 300 needs 3 signatures and not 900. **Its choice of checkpoints was replaced** by [height-and-lane-checkpoints](height-and-lane-checkpoints.md). |
| [height-and-lane-checkpoints](height-and-lane-checkpoints.md) | Signers sign each height, and each lane at fixed counts. A wiped signer behind 3,000,000 entries signs after 0.6 s. |
| [finality-by-tag](finality-by-tag.md) | Under a finality tag every lane waits for the tag, because a large transfer can be split into small ones. |
| [lanes](lanes.md) | Each tier of amounts has its own sequence. In one strict sequence a small deposit would wait 288 s longer. |
| [lanes-or-deferral](lanes-or-deferral.md) | One sequence that defers large deposits is as fast as lanes, but takes 6.4% more gas and more state. |
| [caps](caps.md) | 25 hourly buckets hold any 24 hours to the daily cap. A calendar day or a token bucket allows twice the cap. |
| [notice-or-bucket](notice-or-bucket.md) | The burst cap stays. The shortest notice period that stops a thief makes releases take 36 s. |
| [overload-and-fees](overload-and-fees.md) | An expired deposit spends only the burst cap, so an overload still mints 95% of the daily cap. Fees make using up the caps costly, and do not prevent it. |
| [guardian-and-successor](guardian-and-successor.md) | Any two of the admin, the guardian and a quorum can replace a role. **Its way to move was replaced** by [permanent-contracts](permanent-contracts.md). |

## The contracts

| File | What it found |
| --- | --- |
| [permanent-contracts](permanent-contracts.md) | The money and the inbox stay in permanent contracts, so a move drains nothing. That adds 16,000 to 28,000 gas to a delivery. |
| [references-by-state](references-by-state.md) | One read of state says whether a reference is used. A number costs a single transfer 10,954 gas. |
| [books-and-debts](books-and-debts.md) | The books are derived from existing sums, each debt has a position in its creditor's line, and a wind-down pays at a fixed ratio. |
| [rationed-slot](rationed-slot.md) | Anyone may make a full delivery, short ones are rationed, and listed coordinators reserve turns. Against a rival, turns give a p99 of 7 s in place of over 66 s. |
| [compact-gas](compact-gas.md) | A batched deposit takes 1,091 gas, a mint 8,481, a release 481 and a signed burn 16,276. |
| [gas-against-0.1.0](gas-against-0.1.0.md) | The gas of each step, against release 0.1.0. |
| [lane-shares](lane-shares.md) | One change of the ends, with shares, claims and a greatest lifetime, fixed five bugs. |
| [issuers-token](issuers-token.md) | Minting Circle's token needed no change to the contracts or the coordinator. A mint takes 18,304 gas, or 35,405 to a new holder. |
| [contract-gas](contract-gas.md) | Version 1 met its gas limits with only 48 gas to spare on a burn. The order of function selectors mattered. |
| [batches](batches.md) | In version 1, paying each recipient once a delivery was the largest step from 48,370,000 to 28,220,000 gas a block at peak. |
| [contract-review](contract-review.md) | Version 1 accepted a threshold of two, and a reorg could pay a reference twice. Both were fixed, and the accepted risks are listed. |
| [next-contracts-review](next-contracts-review.md) | Two reviews of the permanent contracts found no theft on a correctly wired bridge. Most findings were about wiring or a move. |
| [new-ends](new-ends.md) | The ends run deliveries and each new feature in modules, and have over 4,000 bytes to spare. It has the designs and the gas of orders with fees, fills, rows and onward transfers. |
| [new-ends-first-review](new-ends-first-review.md) | The first review found two ways to empty a Forwarder, and two by which a submitter's gas chose an outcome. All were fixed. |
| [new-ends-second-review](new-ends-second-review.md) | The second review found a hostile route that could take another's dollars, and a stranger who could expire a busy sender's orders. Both were fixed. |
| [ends-in-service](ends-in-service.md) | Programs read lots and parcels through one decoder, and routes are deployed, connected and paused by commands. |
| [new-ends-third-review](new-ends-third-review.md), [new-ends-fourth-review](new-ends-fourth-review.md) | Two reviews of the last changes for gas, and of the fee's mark. One found that a reorg could repeat a mark. |
| [next-ends](next-ends.md) | The fixes that need new contracts are built, and wait for the programs. A record for each filled payment costs 44,532 gas against 13,668, and the target still fits. |

## The coordinator

| File | What it found |
| --- | --- |
| [relaying](relaying.md) | A coordinator holds 40,000 entries of each lane, and plans for the next block's room. A ten-minute outage clears in 156 s. |
| [planning-by-cost](planning-by-cost.md) | Simulating each entry's cost before finality takes the p99 of mints at peak from 8 s to its floor of 2 s. |
| [when-to-deliver](when-to-deliver.md) | Holding releases saved version 1 only 2.8% of their gas, so they went at once. **Replaced for heavy traffic** by [planning-by-cost](planning-by-cost.md). |
| [learning-gas](learning-gas.md) | Gas prices are learned from receipts. A repricing costs two or three reverted batches. |
| [simple-fees](simple-fees.md) | The policy for fees and failover stays: a simpler one failed 36 of 117 tests. |
| [after-a-reorg](after-a-reorg.md) | Four separate causes spoiled releases after a reorg. With them fixed, the worst minute took 20.5 to 22.9 s. |
| [changing-coordinators](changing-coordinators.md) | A restarted leader watches a standby that is delivering. With two other changes, that took the worst minute of mints from 32.1 s to 24.0 s. |
| [review-of-standing-aside](review-of-standing-aside.md) | A watching leader must date the oldest waiting entry, or a release can wait 34 s in place of 22 s. |
| [every-block](every-block.md) | One extra wei of tip, and sending early when news is late, gave 33 full deliveries in 34 blocks. |
| [filling-blocks](filling-blocks.md) | Smaller batches at the end of a block raise its releases to individuals from 3,768 to 4,264. |
| [other-nodes](other-nodes.md) | After a refusal in unknown words, a sender halves its gas and does not raise its fee. |
| [coordinator-review](coordinator-review.md) | Planning by cost had four faults. In one, recipients who emptied their accounts stopped all mints. |
| [one-tariff](one-tariff.md) | One table of execution gas and new slots sizes every sender's batches under both forks. Gas limits still come from estimates. |
| [bids-in-blocks-with-room](bids-in-blocks-with-room.md) | While blocks have room, no sender tips over 16 times the going rate. Under a throttle, the top price fell from 354 to 0.029 gwei. |
| [carrying-onward](carrying-onward.md) | Coordinators find onward transfers from the ledger alone, and forward them with a key of their own. |
| [one-parcel-holds-up-no-other](one-parcel-holds-up-no-other.md) | The carrier reads the second Vault's terms, and halves any call that still fails. |
| [filler](filler.md) | A filler counts what it has at risk from the ledgers, and so needs no disk. |
| [watching-the-mempool](watching-the-mempool.md) | A standby counts the leader's pending transactions, so a leader that stops costs releases no block. |

## The monitor, the audit and repairs

| File | What it found |
| --- | --- |
| [monitor](monitor.md) | The monitor compares running hashes, and keeps no copy of the outboxes. **Its rule for resumes was replaced** by [judging-the-present](judging-the-present.md). |
| [monitor-proof](monitor-proof.md) | A missing or different entry is proof of a theft. An early one is proof only if no lost branch could have confirmed it in the time. |
| [monitor-start-up](monitor-start-up.md) | A monitor with an empty disk judges the present first, in 61 requests at any age. **Its search of history was replaced** by [monitor-by-number](monitor-by-number.md). |
| [monitor-by-number](monitor-by-number.md) | Reading entries by number bounds a step: 0.6 s behind 3,000,000 entries. A theft pauses the Minter within 14 s and the Vault within 25 s. |
| [judging-the-present](judging-the-present.md) | Only a cure of the ledger answers a finding, and a resume does not. Pauses are as fast as before. |
| [fee-caps](fee-caps.md) | Every sender learns a node's fee cap from its refusal, so a pause gets through stock geth. |
| [repair](repair.md) | A repair pays nobody. It rewinds cursors and voids numbers, and what is due is delivered as usual. |
| [audit-at-any-age](audit-at-any-age.md) | The audit reads logs only from where the hashes part. A billion honest transfers each way take 25 requests. |
| [audit-at-once](audit-at-once.md) | Without waiting for a new block, an audit takes 47 to 60 ms in place of 8 to 12 s. |
| [debts-by-position](debts-by-position.md) | A repair strikes debts by position, with no replay of a creditor's history. A payout made twice is set off until a refill. |
| [reviewing-the-monitor-and-the-audit](reviewing-the-monitor-and-the-audit.md) | Six bugs were fixed. In one, a monitor with the file from before a move paused no theft. |
| [watching-fills-and-parcels](watching-fills-and-parcels.md) | A repair matches a fast deposit by its lot, and the monitor finds a repayment without a fill and a short Forwarder. |

## Deploying and operating

| File | What it found |
| --- | --- |
| [operations](operations.md) | A fresh key makes a deployment resumable with no state, and the doctor compares every byte of the code. |
| [files-name-the-ends](files-name-the-ends.md) | The deployment file lists every end, because a lying node could otherwise name a thief as the end in service. |
| [probing](probing.md) | `deploy` measures the dollar through a state override, and refuses a chain that it sees idling. |
| [installing](installing.md) | `init` reads a chain's ID from a node, and guesses neither its block time nor its deepest reorg. **Its probe of finality was replaced** by [issuer-and-installing-review](issuer-and-installing-review.md). |
| [issuer-and-installing-review](issuer-and-installing-review.md) | Three faults in the monitor's search of token logs were fixed. `init` no longer infers finality from a node. |
| [keys-in-a-kms](keys-in-a-kms.md) | Signatures of 100 ms add 8 to 9 s to the p99 at five times peak when made in turn, and up to 1 s eight at a time. |
| [overload-and-clocks](overload-and-clocks.md) | A service measures how long news of a block waits, and a full listener closes connections of the client that holds most. |
| [governing](governing.md) | Signers endorse a replacement or a move by hand, with a digest computed from their own nodes. |
| [admin-sending](admin-sending.md) | Each role acts through an `Executor` that runs a command once. One nonce for each call was not enough. |
| [takeover](takeover.md) | A takeover of version 1 reads the old audit's report, and replaces every service in place except the monitors, which overlap. |
| [admin-review](admin-review.md) | Ten faults were fixed. In one, a stolen admin could stop its own replacement for good. |
| [network-file](network-file.md) | A network file lists deployment files by name, and each service runs its old core once for each route. |
| [something-to-deploy](something-to-deploy.md) | A release has an image, charts and Compose files, which the real tools check with no container engine. |

## The clients and the web app

| File | What it found |
| --- | --- |
| [answers](answers.md) | No reader can show that a block is the newest, so an answer is true of the blocks that it names. A balance fell from up to 11.5 s to 90 ms. |
| [status-without-an-index](status-without-an-index.md) | With nodes alone, a transfer is found among a billion in under 15 round trips. It is `held` while the ledgers disagree. |
| [paying-once](paying-once.md) | Version 1 kept a running hash of each sender's batches, which every payment had to read. **Replaced** by [references-by-state](references-by-state.md) and [client-by-state](client-by-state.md). |
| [client-by-state](client-by-state.md) | Bundled view calls let the Go client send a payment in 15 requests, whatever the sender's history. |
| [sdk-pay-once](sdk-pay-once.md) | The SDK sends a deposit in 14 requests, and can have many batches in flight. |
| [one-sending-loop](one-sending-loop.md) | One loop replaced three, and a refusal raises the fee only if it says "underpriced". A tip that had reached 438 gwei stays at 1. |
| [one-account-at-peak](one-account-at-peak.md) | One account can send peak through either client, once waiting calls share an approval. |
| [paying-a-file](paying-a-file.md) | A row's reference on the ledger says that it is paid, so a killed or edited payroll can be run again. 20,050 recipients were paid once each. |
| [web-and-sdk](web-and-sdk.md) | The demo's wallet is a proxy of the lab's, so `trestle` holds no key. The SDK follows transfers through the API, which can never make it send. |
| [sending-without-gas](sending-without-gas.md) | The gateway takes browsers' signed orders on one path with no API key, under a daily count of orders. |
| [web-and-keys-review](web-and-keys-review.md) | Strangers could fill the queue of sponsored orders and read why it waited. A batch's page overstated what a wind-down paid. All were fixed. |
| [clients-review](clients-review.md) | Eight faults were fixed. In one, a lone lying node could cause a second payment. |
| [paying-a-file-review](paying-a-file-review.md) | A second reading of `trestle pay` found seven faults. Each machine now archives its runs, and a changed reference is refused. |
| [one-payer](one-payer.md) | A payroll names its payer, and the searches for other payers are deleted. |
| [any-bridge-as-recipient](any-bridge-as-recipient.md) | One simulated call recognizes any bridge's contracts among 256 recipients. |
| [client-engine](client-engine.md) | The client is a thin layer over three packages. **Its comparing of routes was replaced** by [a-reference-has-one-route](a-reference-has-one-route.md). |
| [a-reference-has-one-route](a-reference-has-one-route.md) | A text or a series names its route, and the others refuse it without asking. What 0.4.0 began ends under its old reference. |
| [one-judge](one-judge.md) | One function gives each order its verdict, and a caller names the checks that it leaves out. |
| [a-row-is-its-reference](a-row-is-its-reference.md) | A payroll searches the ledgers for other accounts' payments of its references, and must name its payer where the search cannot reach. |
| [rows-across-payers](rows-across-payers.md) | A payroll follows whoever has paid a row, and never calls a stranger's payment its own. |
| [routes-in-the-browser](routes-in-the-browser.md) | The SDK has a client for each route, and a page of the web app shows one route. |

## The API

| File | What it found |
| --- | --- |
| [api-index](api-index.md) | The index stores what was logged, and computes a stage on reading, so a reorg only deletes. **Its layout was replaced** by [index-storage](index-storage.md). |
| [index-storage](index-storage.md) | Runs and merged postings store a batched transfer in 146 bytes, in place of 718. The target of 5,000 look-ups a second at a p99 of 50 ms is missed. |
| [index-by-ranges](index-by-ranges.md) | A debt's state is a sum of appended rows, in 132 lines in place of 715. A takeover leaves version 1's tables beside the new ones. |
| [api-answers](api-answers.md) | Answering as of the indexed blocks took failed look-ups from over 24,000 of 28,800 to none, at a p99 of about 7 ms. |
| [api-health](api-health.md) | Health is the wait of the oldest final transfer, and an event's ID rests on its block's hash. **Its rule for stale views was replaced** by [api-answers](api-answers.md). |
| [statements](statements.md) | Tallies of busy accounts cost 3 µs for each batched transfer. Single transfers now miss the index's target of 30 µs. |
| [webhooks](webhooks.md) | One sender posts recorded rounds side by side, in bodies of 20 kB. A receiver that takes 500 ms lagged peak by at most 3.8 s. |
| [index-review](index-review.md) | The old and the new storage gave about 10,700 equal answers. Four faults were fixed. |
| [reviewing-the-api](reviewing-the-api.md) | Four bugs were fixed. In one, a debt was called final too early. |
| [statements-review](statements-review.md) | One invented fee change could stall the indexer for good, and an export that was cut off could look whole over HTTP/1.0. Both are fixed. |
| [one-gatherer](one-gatherer.md) | The client and the API collect a transfer's facts with one piece of code. |
| [following-fills-and-legs](following-fills-and-legs.md) | Fills and second legs have ends of their own, so that no old receiver credits a wrong sum. |
| [look-ups](look-ups.md) | Mapping the index and keeping connections save two fifths of a read. The target of 8,000 a second is still missed. |

## The gateway

| File | What it found |
| --- | --- |
| [gateway-intake](gateway-intake.md) | One strict pass parses a request. 1,500 + 1,500 a second take 0.5 core with cgo, and 0.8 without. |
| [gateway-storage](gateway-storage.md) | A payment's row never changes, and takes 408 bytes in place of 3,133. Writes share one lock, which is freed before the sync. |
| [gateway-dispatch](gateway-dispatch.md) | A lease of 3 s picks the leader, and safety does not depend on it. On slow ledgers, short batches go 1.5 s and 0.6 s before a block. |
| [following-forwards](following-forwards.md) | The leader reads each block's logs once, from a stored cursor, and describes its payments from those. |
| [gateway-following](gateway-following.md) | The leader keeps about 150 bytes for each open batch, and reads the batch only when something that it waits for has happened. |
| [linked-batches](linked-batches.md) | One goroutine sends the chain of batches in order. A payment's tag costs 160 gas. |
| [gateway-recovery](gateway-recovery.md) | After a lost database, an operator's command cuts the chain and finds payments by their tags. It found 60,000 in under a second. |
| [gateway-orders](gateway-orders.md) | A customer's order goes only within 64 of her lowest open number. An order that is passed over stays open, since its signature is public. |
| [float](float.md) | The float is refilled by its level, every second, in deposits of 25,000. |
| [gateway-statement](gateway-statement.md) | A statement adds up each batch's sums by block, and reads gas from final blocks. Both matched the receipts of 72,305 payments. |
| [webhooks-and-statement-review](webhooks-and-statement-review.md) | The API keeps all events in order by default. A statement could be short without a note in three ways, which were fixed. |
| [gateway-in-the-lab](gateway-in-the-lab.md) | The checker counts payments against requests. A lasting load must fit half of a block's gas limit, or the base fee climbs to the fee cap. |
| [gateway-power-cuts](gateway-power-cuts.md) | None of 1,798,503 acknowledged payments was lost or paid twice through power cuts on 15 machines. The worst minute's p99 was 28.1 s. |
| [treasury-review](treasury-review.md) | Six faults were fixed, one of which paid twice after a recovery. The unlimited allowance stays. |
| [gateway-dispatch-review](gateway-dispatch-review.md) | Seven bugs were fixed, none of which moved money wrongly. A new leader reads a backlog of a million in at most 1.12 s. |
| [gateway-store-review](gateway-store-review.md) | Eleven faults were fixed. In one, a payment was acknowledged before the standby database had it. |
| [gateway-half-hour](gateway-half-hour.md) | At 1,200 + 1,200 a second, memory and disks levelled off, but mints missed their limit with a p99 of 32.8 s on a crowded machine. |
| [one-ledger-per-text](one-ledger-per-text.md) | An instant payment has no text, so one ledger decides each. |
| [final-refusals](final-refusals.md) | A refusal is final for its idempotency key, so no clock and no header decides it. |
| [noticing-a-loss](noticing-a-loss.md) | Each replica checks that its last commit is still there. That replaces the guesses about timelines and standbys. |
| [damaged-pages](damaged-pages.md) | SQLite's pages have checksums, and PostgreSQL has a second record of each key. |
| [payments-in-doubt](payments-in-doubt.md) | After a too-deep reorg the gateway stops what is in doubt, and lists it for a person. |
| [gateway-simulation](gateway-simulation.md) | Whole replicas run in a seeded simulation, against the rules that a key pays once and an end never changes. |
| [payment-machine](payment-machine.md) | A payment's whole life is one pure function. |
| [gateway-way-in](gateway-way-in.md) | Payments are accepted without a lock, and each route has its own tables. |
| [screening](screening.md) | A hook can hold a payment and decide later, so the gateway no longer guesses which payments hang it. |
| [accounts](accounts.md) | Where accounts live, what leaked between them, and how they share a ledger. |
| [gateway-index](gateway-index.md) | One index serves the search, and shows when a row is missing. |
| [gateway-alarms](gateway-alarms.md) | Damage stops the gateway only if a second transaction sees it, and a database that proves whole goes back into service. |
| [gateway-onward-and-fees](gateway-onward-and-fees.md) | One payment follows both legs of an onward transfer, and its fee is read from the ledger. |
| [gateway-under-load](gateway-under-load.md) | Busy senders rely on nonces, and new orders get a share of each block that falls as the base fee rises. |
| [fills-of-dropped-deposits](fills-of-dropped-deposits.md) | A lot goes again whole or not at all, and one function asks the destination before its payments get another lot or an end. |

## Speed and capacity

| File | What it found |
| --- | --- |
| [baseline](baseline.md) | Before any tuning, the p99 at peak was 4.41 s for mints and 12.84 s for releases. |
| [latency](latency.md) | A mint's time goes mostly to nodes executing Ashgrove's block. The first round of tuning did not show the p99 to improve. |
| [measured-version-1](measured-version-1.md) | Under Ethereum's limits, version 1 held peak with a mint p99 of 8.1 s, and fell behind at twice peak. |
| [five-peaks](five-peaks.md) | Under the same limits, five times peak has p99s of 10.10 s and 12.13 s, which are the floors. Four kinds of transfer missed the aim for gas. |
| [last-timings](last-timings.md) | In batches, a mint's p99 is 2.1 s where version 1 has 8 to 9 s. In single transfers it is only 0.1 s below the baseline's, for more CPU. |
| [twenty-peaks](twenty-peaks.md) | 6,000 + 6,000 a second pass on 32 cores, on ledgers with room. The stand-in's leader stops at 7,078 mints a second. |
| [separate-machines](separate-machines.md) | An early version lost nothing to power cuts on 12 machines 80 ms apart. It kept P5 at 1,500 each way, and missed it at 2,000. |
| [step-costs](step-costs.md) | Lists the round trips, bytes and memory of each step, with their bounds. A signer makes no request before it signs a new head. |
| [next-cliff](next-cliff.md) | A missing log could give a wrong answer, so `Delivered` now marks what it did not credit. Lists the costs that still grew. |
| [where-the-time-goes](where-the-time-goes.md) | At five times peak the bridge's processes mostly wait. Mints take 10.1 s against a limit of 9, which the rule of one delivery a block sets. |
| [scenarios-at-the-target](scenarios-at-the-target.md) | Which of the target's scenarios pass unchanged, and why half an hour over three routes does not on 14 cores. |
| [earlier-figures](earlier-figures.md) | The runs and comparisons behind earlier releases' figures. |

## The lab

| File | What it found |
| --- | --- |
| [ledger-consensus](ledger-consensus.md) | Validators replicate a Raft log of blocks, reorgs and halts. After every start, a validator asks both others before it votes. |
| [ledger-pool](ledger-pool.md) | A transaction is accepted once two of three validators hold it, in a mempool that never evicts for room. |
| [ledger-storage](ledger-storage.md) | go-ethereum's hash scheme recovered from a kill in 0.7 s, and its path scheme in 84 s. **Replaced** by [ledger-states](ledger-states.md). |
| [ledger-states](ledger-states.md) | A node keeps eight layers of state and each block's changes. That saves disk, but a follower's CPU in a network did not fall. |
| [genesis-layers](genesis-layers.md) | Two million users are cached under each network's contracts, so a start takes 12 s in place of 54. |
| [load](load.md) | Nonces follow from the schedule, and an empty transaction replaces a dropped one. 6,000 transfers a second take 0.7 core. |
| [faults-from-outside](faults-from-outside.md) | A proxy for each client and server cuts and slows links without root, for 15 µs a round trip. |
| [liars-and-chaos](liars-and-chaos.md) | A liar is a process of its own, and a lying node is a proxy. They found two delays in the coordinator. |
| [floods-and-providers](floods-and-providers.md) | A provider's limits are a path on the node's own port. A flood is mostly batches, since 200,000 single calls stalled the ledger. |
| [checker](checker.md) | Each ledger is checked live, and both are replayed together at the end, at 422 bytes a transfer. |
| [lab-on-permanent-contracts](lab-on-permanent-contracts.md) | Four attackers were changed so that the new contracts would not blunt them, and three checks became stricter. |
| [lab-routes](lab-routes.md) | The lab runs and judges several routes, a fork under load, counterfeits and Patroni. |

## Tests and their results

| File | What it found |
| --- | --- |
| [service-review](service-review.md) | No way was found to make an honest signer sign what its node did not show as final. The faults lay in recovery after restarts and failed reads. |
| [model](model.md) | Spin found no flaw in the protocol, in up to 13,654,297 states. |
| [contract-tests](contract-tests.md) | Guards are taken from the syntax tree and removed one at a time. None of version 1's 232 mutants survived. |
| [invariant-tests](invariant-tests.md) | Random runs name each transfer by its amount, and must drain. They caught all 21 planted bugs. |
| [next-contracts-invariants](next-contracts-invariants.md) | Random runs found no bug in the permanent contracts, and caught all 74 planted ones. Of 803 guards, 23 lacked a test and got one. |
| [simulation](simulation.md) | The real services and bytecode replay from a seed. That found two overflows and a false pause, which the oracle had at first excused. |
| [simulated-distance](simulated-distance.md) | Coroutines let requests take time while a seed still replays. 29 of the first 10,000 seeds failed, and seven defects were fixed. |
| [real-parts](real-parts.md) | With Circle's USDC, 400 debts did not fit a transaction. Under Amsterdam, a default node could not estimate the deployment. |
| [scenarios-after-the-port](scenarios-after-the-port.md) | Each of 35 scenarios has a passing run on the permanent contracts. Three failed first, one of them by a bug in the standby. |
| [promises](promises.md) | Lists what users and operators rely on, with the check of each promise. |
| [old-promises](old-promises.md) | 159 promises became 25. Three claims were withdrawn, because no program can keep them. |
| [judging-answers](judging-answers.md) | The outside check works out the one right answer for the blocks that an answer names, and allows 3 s for it. |
| [outside-gateway](outside-gateway.md) | The outside check reached five times peak through the gateway. No payment was wrong, and mints kept P5 by under a second |
| [outside-routes](outside-routes.md) | Three stories judge routes, fills, fees, accounts and failover from the tokens' logs. |
| [outside-runs](outside-runs.md) | Records the earlier runs of the outside check. One round kept 704 of 711 checks over 424,622 transfers, and missed only on time. |
| [first-use](first-use.md) | A model that was new to the project paid, ran a signer and got a statement by the manuals. They did not say that coordinators must list a new signer's feed. |
| [fault-scenarios](fault-scenarios.md) | The runs of the fault scenarios on today's contracts, and those that are still to be played. |
| [recorded-runs](recorded-runs.md) | Under kills, lag, reorgs and stalls no answer was wrong and no event was lost. Under tight caps, one answer about health was wrong. |
| [last-searches](last-searches.md) | All 50 chaos runs passed. Eight of 25,000 seeds failed: seven by a reverted batch, and one by a false alarm. |
| [fault-scripts](fault-scripts.md) | The results of the scripts that show known faults. |
| [outside-cores](outside-cores.md) | The cores that each story of the outside check uses. |
| [gateway-on-two-routes](gateway-on-two-routes.md) | An independent test of the gateway found a recovery that mixed up two accounts, which is fixed, and a lost key that can pay on two routes. |
| [trying-routes-first](trying-routes-first.md) | Routes, onward transfers and fills were tried from the manuals, and nobody but a filler lost money. |
| [trying-routes](trying-routes.md) | A full half hour of routes and onward transfers found a hang and several wrong answers, and no lost money. |
| [trying-fast-deposits](trying-fast-deposits.md) | Half an hour of fast deposits found a double payment in the web app, and wrong quotes. |
| [partners-trial](partners-trial.md) | Half an hour as a company and its partners found three ways past the wall between accounts. |
| [gateway-fixes-used](gateway-fixes-used.md) | The gateway's last fixes on the real programs, and what they left. |
| [following-the-manuals](following-the-manuals.md) | A first reader did five tasks on the demo from the manuals alone. Only the webhook failed as written. Each stumble has its rewrite. |
| [gateway-faults](gateway-faults.md) | Payments were back at 14 s within two minutes of each fault, but the run failed, because the lab read its last page too late. |
| [testing-0.4.0](testing-0.4.0.md) | Three independent tests found 17 bugs, and no lost or double payment. |
| [untested-reports](untested-reports.md) | Lists the reported faults that are not fixed, and that no test shows yet. |

## Fixes and changed tests

| File | What it found |
| --- | --- |
| [bugs](bugs.md) | Lists the early bugs, with how each was found and the test that guards it. |
| [original-cases](original-cases.md) | Of 121 bugs from one review, 55 have the original case as their test, and 37 more were run again. |
| [changes-to-9d57691](changes-to-9d57691.md) | The changelog of 9d57691, whose contracts needed a new deployment. |
| [costs-of-fixes](costs-of-fixes.md) | After the fixes up to 9d57691, single runs of peak had a mint p99 of 6.3 s, against 3.6 to 4.6 s before. They cannot show the cause. The gateway's fixes up to e0e8e67 cost 2 to 3% more gas, and no latency that three runs could show. Those up to ac5efac cost 2% more on Brindle, and perhaps 20 ms of an acknowledgement. |
| [changed-checks](changed-checks.md) | Gives a second reading's verdict on each changed test. Where a change had lost a case, a new test holds it. |
| [changed-checks-reading](changed-checks-reading.md) | Four tests of reading from nodes had been lost, and were restored. The signer and the monitor lost no check. |
| [changed-checks-sending](changed-checks-sending.md) | Eight tests of sending had lost cases, which are back. The reading also found six bugs. |
| [changed-checks-api](changed-checks-api.md) | Of 63 changed tests of the API, five groups had lost cases, which are back. |
| [changed-checks-after-failures](changed-checks-after-failures.md) | A second reading of the checks that were changed after a failure. |
| [changed-checks-sdk](changed-checks-sdk.md) | Reading about 45 changed scenes found seven bugs, and six gaps in the outside check were closed. |
| [changed-checks-since-530cbd75](changed-checks-since-530cbd75.md) | Lists the tests that the later fixes changed, with those that are too wide or have had no second reading. |
| [contradictions](contradictions.md) | Says how 21 disagreements between the manuals were settled. Ten are settled only in part, or for the weaker sentence. |
| [changed-checks-since-0.4.0](changed-checks-since-0.4.0.md) | Three readers found faults in the fixes, and name the checks that became weaker. |
| [changed-checks-fees-and-nodes](changed-checks-fees-and-nodes.md) | The checks that changed with the bounds on fees, `#one-node`, the monitor's default and a repair's fees, and a second reading. |
| [changed-checks-with-routes](changed-checks-with-routes.md) | Seven checks had lost cases or were too wide, and were mended. Two bugs are open again. |
| [changed-checks-outside](changed-checks-outside.md) | A second reading of the outside check's changes for routes and the new ends. One check was too wide, and is narrowed. |
| [checks-of-the-gateways-recovery](checks-of-the-gateways-recovery.md) | A second reading of the checks that changed with the gateway's recovery. |
| [second-readings-refusals-fees-routes](second-readings-refusals-fees-routes.md) | A second reading of logged refusals under reorgs, the last changes to fees, and the checker's routes. |
| [second-reading-web-and-sdk](second-reading-web-and-sdk.md) | Reloads, tabs, odd recipients and sockets held. One faulty node could fail or stall the SDK, and one scene tested nothing. |
