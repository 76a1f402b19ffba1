# What changed between 7c56a28 and 9d57691

This was the changelog at 9d57691. Its links lead to today's manuals, which may have changed since.

## Upgrading

- **The contracts have changed, and a bridge has to be deployed anew.** Later versions can be reached through a handover.
- `resume` takes a second argument, which [names the other ledger's last pause](../docs/monitor.md#resuming). By it the monitor tells a theft in backdated blocks
  from one that the admin has answered. `trestle admin resume` fills it in, and reads both ledgers even with `--only`.
  It also names the shortfall that the admin accepts, so a resume that was signed before a loss does not answer it. Upgrade the monitors before the admin's command.
- `repair` reverts with `FalseBasis` unless its basis agrees with that end. The amounts of its debts, and of `DebtVoided`, are signed: a negative one
  restores what an earlier repair voided. `DebtVoided` also gives what is still owed. `DebtPaid` has `payment` and a new `serial` as topics, and follows the token's log.
- If the dollar limits the size of a transfer, the Vault's `handOver` may take several calls. Anyone can make the later ones, and the successor opens with the last.
- `trestle admin drained`, `hand-over` and `trestle endorse hand-over` refuse a bridge that needs a repair. `resume` and `repair --check` refuse while the audit lists a doubt.
- A deployment plan says `confirmations` for `depths`, and must state `guardian`, `fees_gwei`, `fee_recipient`, `burst_refill`,
  `token_name` and `token_symbol`. Its `checkpoint_size` is now that of deliveries *to* the ledger.
- Every file names its nodes with `urls = [...]`, so `url` is gone from plans, signers and monitors. `trestle init` writes each role's file.
- A plan needs a `name` for each ledger, which customers see, and may give an `explorer`. `Transfer.Explain` takes the deployment.
- `trestle deploy` probes the chains, nodes and dollar, and needs a node whose `eth_call` accepts state overrides.
- `trestle audit` and `trestle admin` read `$TRESTLE_CLIENT` when no flag says where the bridge is.
- `trestle admin hand-over` now moves the bridge to a successor. The admin changes with `nominate-admin` and `accept admin`,
  and `terms` takes `--fees-gwei` for `--fee-wei`.
- The schema of the API's index is now version 13. Delete the old index, and the API rebuilds it from the ledgers. The cursors of
  event streams have a new form, so clients must start new streams.
- **A receiver of events has [new rules](../docs/api.md#events).** An event carries its `block_hash`, a `reorg` voids by hash and not by
  height, and webhooks get a new type, `blocks`. A stream that was on a replaced branch resumes on any replica.
  A list voids a `final` only up to its `final_blocks`. Receivers must refuse a webhook that is over five minutes old.
- An event has the new stage `unknown`, and not `voided`, for a true debt that a repair has struck. Of a debt's `final` events, that of the latest block counts.
- After a strike, neither the API nor the client calls a payout `owed` whose creditor is owed nothing, or `voided` if the others that were struck cover the sum.
- The API does not call a struck burn `owed` or `released` on account of what was paid of an earlier debt, nor take the signers' word about a delivery that is older than their rotation, or from a list of feeds that is out of date.
- A retired bridge's API follows its successor's repairs, and does not void a true payout for an inherited forgery.
- A retired bridge's API does not call a payout `released` that its successor's payment left out, nor the client a forged refund that a repair set off. `/v1/signers` is a 503 until each signer has been tried.
- The API answers 503, and not `confirming` or `reorged`, for a transfer that may have been delivered, under any number. It indexes a block once more than half of its nodes have it.
- Between the two ends' repairs, the API answers 503 for the debts of a creditor whose refunds may have been struck, and its events wait.
- Before an answer that is not final, the client waits until its nodes have reached the heads of three signers, and asks those again every 10 s, or every second while too few have a head. A signer that has yet to read a block is not among them.
- If a forgery may have made good a true debt that a repair struck, the client cannot tell and the API answers 503. Both used to call that payout `voided`.
  The same goes for payouts that a later restoration may have mixed up with it. The client also cannot tell for the refund that stands among surplus copies of a deposit.
- The Go client, `audit` and `admin` take only what more than half of their nodes say, and an answer that is not final waits for a new block.
  On a chain that makes no empty blocks, set the client's `max_head_age` above five minutes. The client,
  `audit` and `admin` cannot tell there without a new block. Feeds have a new `head_hash`. `admin --send` gets one with an empty transaction, and like `deploy` raises a fee after 15 s without one. With `--config`, both check the clock against the signers'.
  The Go client's transfers, balances and quotes have `AsOf`.
- Without three signers' time, `admin --send` sends a transaction that does nothing on a ledger before it finds nothing to do there. "Nothing to do" and `admin status` name their blocks' times.
  An admin's command goes on if another with its key has just used its nonce, after waiting for its own receipt, and `status ID --wait` goes on while the signers are away.
- While fewer than three signers can be reached, the client gives no denial, balance, quote, refusal or stage that is not final, and the API no 404 or empty list. They say that they cannot tell.
- The SDK's `balance` and its refusals wait for a new block. On a chain that makes no empty blocks, set `maxHeadAge` above 300.
  **They need an `api`**, whose `/v1/status` has a new `time`.
- An API replica sends every request to all of its nodes, and takes only what more than half of them answer alike.
- The API gives a 404 or an empty list only after a new block, and a 503 if that takes over 20 s. **Allow a lookup 30 s**, as the SDK now does.
  `as_of` has a `time`, and a replica is `behind` when a block is overdue and the signers do not confirm that there is none.
- An API replica needs more than half of its listed nodes, so list one or three, and not two. A page's `cursor` has a new form, and
  gives 410 once a reorg has moved the transfers. Lists show a reorged transaction that returned and reverted as `failed`.
- A signer's feed serves only recent height checkpoints. Ask with `lanes=` for the lane checkpoints that split a backlog.
- The Go client and the commands say "cannot tell" unless more than half of the listed nodes agree on a block that is no older than the
  new `max_head_age`. Calling a transfer unknown takes a new block. `Wait` on a reverted transaction returns `ErrUnconfirmed`, a reference
  must be UTF-8, an empty flag is an error, and `status` of a delivery shows a refund with its deposit. `Transfer` has a new `repair`.
- The Go client raises the fee of a call to the bridge that an earlier run left stuck in the pool, if the node serves `txpool_contentFrom`.
  `PayDebt` waits for the burst cap between the parts of a large debt. With `--wait`, a voided transfer that became a debt exits 1.
- `relay` works with nodes that cannot be shown to be current, through the new `WaitOptions.Unproved`. It and `PayDebt` send empty
  transactions when they need a block of an idle ledger. A payment that only waits for an earlier nonce no longer raises its fee.
- `Client.Relay` is now `Deliver` in `client/relay`, and neither package exposes the program's command line any more. `Transfer`, `Stage`
  and their related types have moved from `client` to the new `transfer` package.
- `SendBatch` and `sendBatch` take the orders themselves, so `NewBatch`, `prepareBatch`, the stored batch and the "nonce taken" errors
  are gone. Authorizations have new fields, and must be signed again. The largest transfer now comes from a quote's `maximum`.
- The SDK's orders no longer take `created`. Its `wait` throws an `UnconfirmedError` for a transaction that failed or was dropped, and
  takes `of` to follow only the sender's orders. `balance` throws on a node whose head is older than `maxHeadAge`.
- The SDK refuses a contract's payment to its own address unless it has both ledgers' nodes, and the web app always does. An order is
  not refused on a head older than `maxHeadAge`, and `wait` throws an `UnconfirmedError` where it threw the API's 404.
- The SDK raises no fee while a payment only waits for an earlier nonce, and reads the mempool of each node of a `fallback` transport.
- The example payout service records whole orders, so it checks those in an old record again. It exits 1 if one ends unpaid.
- A mistake in the command line now exits with code 64. It used to exit with 1, or with 0 for a misspelt subcommand.
- The stand-in ledgers' nodes speak a new protocol to each other, so upgrade them together. A validator now waits for both others
  after **every** start, because a folder that was restored in place could fork the ledger. Accepted transactions now survive a
  restart of all three and any wait, and a refusal is final.
  A ledger's `max_tx_gas` is 200,000,000 by default, and one sender may fill a quarter of its pool.
  A transaction that uses up its [work](../docs/ledgers.md#work) fails as out of gas, so one can no longer hold up a block for long.
  Transactions behind a missing nonce can no longer keep others out of its pool or its blocks.
- The lab is now a Go module of its own. `trestle-lab`, the scenarios, the model and the outside check have moved under `lab/`.

## Security

- A monitor pauses both ledgers for a theft in a backdated block. It took an earlier resume of the other ledger for the answer to it.
- `trestle admin replace` renews a standing proposal when it is given new endorsements. It used to find nothing to do until that had lapsed.
- A gasless sender can no longer drain its sponsor. After three reverted transactions, `Submit` returns `ErrFailingAuthorization`, and the SDK's
  `submit` throws a `FailingAuthorizationError`. Do not retry those.
- A monitor takes three or more nodes of a ledger, and then believes only what more than half of them say.
- Signers sign no deposit while Brindle is stalled, or while their Brindle node is over 10 s behind. A monitor therefore pauses for true
  deposits that were minted early while it was down. All signers must run this version before a monitor does. This holds under Ashgrove's tag too, and with
  one confirmation on Brindle if the deployment file has the new key `makes_empty_blocks`, which `deploy` writes.
- The monitor pauses for true deposits that are minted early, with its default settings: Ashgrove's `min_block_time` is now 12 s. It asks an
  idle source for a block, so a forgery does not wait for one. It loses no alert to a redirect or a full queue. `memory.json` has a checksum,
  and one without it is ignored.
- The monitor asks its nodes twice for whatever a pause can rest on, so one garbled reply pauses nothing, and it makes nearly twice the
  requests. It pauses for a theft that a reorg puts ahead of a resume, and for large deposits that were minted early in its absence.
- A resume that returns after a reorg removed it closes none of the monitor's findings, and one failed request no longer loses a proof.
- The monitor pauses for a theft in the block of a resume, for a shortfall that a reorg brings back, and for a loss that a gift
  makes up for. It pauses through the new `pauseUnlessResumed`, so a lagging monitor cannot undo a resume.
- The plain `deposit` and `burn` use up a reference that is not zero, and refuse one from an account that has sent a batch.
- Paying a debt spends the Vault's caps, and a debt that exceeds their room is paid in parts. `DebtPaid` has a new field, `remaining`.
- An inbox passes over a lane whose run starts after its cursor, so that a rival who spends the caps cannot void the other lanes' batches.
- The web app reads its deployment from `deployment.json` beside its script, never from the API's answers, and can be hosted apart.
- `Delivered` marks the entries that were not credited, and the Vault's `debtOf` and `DebtPaid` lead to every payment of a debt. A node
  that leaves out a log can no longer make a client report a wrong outcome. Programs that read either event must follow its new fields.
- A guardian can cancel any scheduled change. A quorum of signers can endorse replacing a stolen admin or a rogue guardian. The admin
  changes in two steps, and a resume names the pause that it ends.
- The burst buckets are smaller by default (12,000,000 and 5,000,000), and their refill time is a setting.
- An expired deposit no longer spends the Minter's daily cap, so an overloaded bridge keeps minting at the cap's rate.
- A token whose transfers become costlier no longer locks the Vault, and lowering the burst cap no longer stalls every lane.
- The monitor alerts on every scheduled change, nomination and proposed replacement of a role. It follows a change of
  confirmations and a move to a successor, checks entries inside a block of any size, and keeps up with distant nodes.
- The monitor pauses a thief even after a block whose logs it cannot read, or while one ledger's node is failing.
- The pause transaction stays within a node's fee cap and estimates its gas. Before, stock geth refused every fee bump.
- The monitor starts on an old bridge with a pruned node, and keeps checking solvency after a repair made in unequal parts.
  It reports losses and early releases that happened while it was down.
- A reference is paid once across single, batched and gasless sending, in Go and in TypeScript. That holds even
  when processes race, a node leaves out logs, or the bridge moves to a successor.
- Importing the Go client no longer registers pprof and expvar on the default HTTP mux, or links Prometheus.
- A flood of idle connections no longer cuts other clients' event streams, and a few addresses cannot take every stream.

## Added

- The coordinator and `relay` learn gas prices, shrink batches to fit a chain's, a node's or a balance's limits, and make an idle
  ledger produce the blocks that a transfer needs. Both ends have `deliverPart`, for a checkpoint that does not fit one transaction.
- The least daily cap is 312,500, so that the largest transfer fits beside a tenth of remittances.
- The Minter has `offer`, by which a batch that loses its block announces what is waiting. The lanes then take turns, whoever wins the blocks.
  A swinging base fee no longer holds mints below peak under geth's default fee cap: parts are allowed for three blocks after a high one.
- With `finality_tag` in its plan, a deployment waits for a ledger's `safe` or `finalized` block, on nodes without old state. Quotes have
  `finality_tag`, health has the reason `finality`, and the monitor has `min_finality_time`.
- Fees are set for each lane at deployment, and go to a fee recipient. The lanes' amounts and the token's name are set at deployment too.
- The confirmations, the checkpoint size and the payout gas can be changed through the timelock.
- `trestle admin --safe-dir` writes files for Safe's Transaction Builder.
- `make test-real`, which replaces `make test-anvil`, also runs the release on geth with Circle's USDC and a Safe, under Osaka and
  Amsterdam. As a result a checkpoint of payouts holds at most 360 entries, and `trestle deploy` works under Amsterdam.
- A drained bridge can hand over to a successor, and holders keep the same token.
- Smart accounts (ERC-1271 and EIP-7702) can use every way of sending.
- `trestle admin` changes confirmations, checkpoint sizes, payout rules and the refill time, collects fees, and lists every
  scheduled change without reading history. The guardian has `cancel` and `cancel-all`.
- `trestle endorse`, with `admin replace` and `accept`, replaces a stolen admin or a rogue guardian. With `deploy`, `admin close`,
  `drained` and `hand-over`, it moves the bridge to new contracts. Each has a runbook and a drill.
- The clients refuse a deposit that the caps would hold past its deadline, unless told to ignore the queue, and name the
  successor of a closed bridge.
- `trestle audit` and `trestle admin repair` work from present state and a few lookups, so they take seconds on a bridge of any
  age, and during a move to a successor. `trestle audit --full` is the replay of all history, which now streams and can be resumed
  with `--progress-file`. Only `--full` reports `unexplained` changes and older incidents. `delivered` is the sum of the cursors.
- `/v1/governance` and the web app show every scheduled change, nomination and proposed replacement. `/v1/status` and the web app
  show a closed or retired bridge with its successor, and a quote warns when the queue would outlast a deposit's deadline.
- The API's indexer reads a block of any size in pages, and follows a ledger in one round trip for each step.
- `/v1/status` reports `health`, `reason` and `oldest_waiting_s`, so a bridge with stuck transfers no longer looks healthy.
- Signers and coordinators report how far they are behind their nodes. A signer also reports a wrong clock.
- The monitor raises a `suspicious` alert for a delivery that looks early but could have an honest explanation.
- The API, the web app and `trestle status` find a transfer by the hash of its delivery.
- A voided transfer says who got the money.
- Scenarios can reorg to a shorter or longer branch (`replace_with`), and catch up after a halt (`catch_up`).
- Scenarios can put the nodes behind a provider's limits (`[providers]`), `flood` a block, have a coordinator `dawdle`, and set
  `burst_refill`, `gas_limit` and `max_tx_gas`. Chaos draws providers, floods, dawdling and distant nodes, and `make bench` runs them.
- `make check-promises` also plays partitions, rivals, a huge block, an interrupted repair and peak, with default limits. `STORIES` picks some.
  It plays a node that misstates its state, debts through a repair, and a move to a successor under a finality tag, and allows a 503 only in a fault.
- A scenario's `drop_admin` lets reorgs drop the admin's transactions, and its load no longer sends again what a node has accepted.
- `make test` checks its prerequisites, runs in tiers and shows progress. CI also runs the race detector and the planted bugs.

## Fixed

- The Go client refuses a contract's payment to its own address on a ledger that lacks it. The SDK and the web app now do so through a node that lags too, for which a wallet without a nonce signs once more.
  It may take its time over that, and is told what to do if it cannot sign. An EIP-7702 account of viem's counts as a key even before its delegation, and so does any whose delegation one node shows. The SDK no longer calls a wallet a contract unless it has seen the code.
  Except through a WebSocket, the SDK says "not known" where it refused a deposit for a late finality tag.
- `trestle admin --send` searches the blocks before it sends a call with another nonce, so a late receipt no longer has it made twice.
  Its calls end in random bytes, or have a random access list if timelocked, so an earlier command's receipt cannot pass for theirs.
  Nor does a lost reply to a fee bump. A pause or a cancellation is also found by its event. The command names a copy that may still be carried out, and ends if the nodes have pruned a state that the search needs.
  Nor does a transaction that one node took and the others refused make a call twice. Through a node that lags, an earlier command's transaction no longer passes for this one's, except rarely for a timelocked change.
- `trestle audit` and `trestle admin` with `--config`, and the SDK, wait for the signers' heads, so a ledger that stamps ahead hides less lag. The API's status has them as `signers_head`.
- The client says after 30 s that too few signers have a head, and no longer chases their latest. A node that does not serve `eth_sendRawTransaction` no longer keeps a payment from being sped up.
- An API replica whose slow clock is set during a request no longer denies a recent deposit. Behind a load balancer, the SDK no longer refuses a recipient on the word of a node that lags.
- After a restoration, an API page examines a creditor's struck payouts once, and not once for each payout on it.
- The API answers 503 for a transfer that a deep reorg may have renumbered, and for an inherited debt that a successor's repair has struck or restored, where it gave a wrong stage.
- A retry gets past its client's own stuck transaction on nodes that hide their mempools. For that, the commands keep the hashes of pending transactions in `trestle/sent` in the user's cache folder, and Go programs can set `Config.SentDir`. It first checks that no node holds a replacement, and waits while two nodes give no pending nonce, as at their rate limits or with server errors.
- While Ashgrove's blocks stay full, a coordinator keeps its tip above the crowd's, and a standby starts there. It outbids a rival that lags, and raises its tip faster while blocks shut it out.
  If its node's fee cap keeps a batch below the crowd, it sends smaller ones at once. One node of three no longer sets the tip by announcing a block first, and it is read again after a bump or a takeover, in case the others lagged. A higher one is then read twice, and counts unless the second answer is lower.
- Under a burst cap that a few transfers fill, a coordinator avoids small batches of mints that a short delay would revert, and batches at `max_fee_gwei` keep a large release out less often.
- At `max_fee_gwei`, a coordinator pauses just before a block is due, so that a large release can open the next one.
- A coordinator uses the room that a lagging stranger leaves after three full blocks, and two near ones no longer outbid each other in blocks that are far too small.
- A coordinator outbids traffic that fills the blocks at its own tip, and a standby that misses some of the Minter's heads no longer waits longer for a slow rival.
  An old batch with a high tip no longer hides that the pending ones are outbid.
  A rival's delivery no longer makes one send into a paused token, and lost replies no longer raise its tip at a very high base fee.
- Under a finality tag, the API, the client and `trestle admin` no longer take the tag of one branch to make another final, and a replica on an old branch answers a stream with a 503, not a 410.
- The API says `stalled` of a ledger without blocks only if most signers are at its nodes' block. On a ledger that idles, it counts a wait from when the tag moved, and notices within 16 s that it is cut off. It is behind while it cannot read the tag.
- A finality tag counts only if hashes link it to the block in question, even behind a load balancer that mixes branches. At its start the API reads the headers back to
  the tag, and so does a signer after a repair. The client, `trestle admin` and the SDK do so only on a chain without EIP-2935.
- A command that reads many headers to link a finality tag waits for a provider's quota, instead of failing at the same place each time.
- Before it denies a transaction, the client or the API asks each HTTP node again, in one batch with the newest block, so that a node which lags behind a load balancer is not believed.
- One node of three that is late, or hangs after giving its head, no longer makes an API replica answer 503.
- Over HTTP, a transaction is denied or called pending only once the node that says so is shown to be current, even if batches are split or refused.
- Under a finality tag, the client links an old block all the way to the head if it reads over HTTP, or says at once that this would take too long. The SDK links the blocks of a paid reference.
- Over HTTP, a denial on a quiet ledger says only that the transaction carried no transfer, and outlasts a provider's rate limit.
- Over HTTP, a long link that has been made is not refused at the next look, a retired Vault's client denies on a quiet ledger, and a waiting transaction without a chain ID costs no more than another.
- The client no longer denies a successor's payment of an inherited debt, or blames the node alone. It cannot tell by that hash, and says to ask for the payout.
- A successor's API answers 503, and not 404, for the hash of its payment of an inherited debt. The client no longer lists only part of a handover in which both Vaults paid debts, with a receipt or without.
- With an HTTP node, the API counts a denial of a hash as eight requests against `node_rate`.
- The API tells a forgery from a deep reorg that it has missed by the heads of all the signers, and cannot tell unless it lists them all. It no longer answers 503 for a ledger's second block, or when a node that has long overstated its head hangs.
  A client's denials leave room for its other lookups.
- One node of three can no longer keep an API replica behind by misdating true blocks, or by mixing them with false ones.
- Behind a load balancer that mixes branches, the client and `trestle admin` no longer take a transaction that a reorg has removed for final, or for a payment.
- Under a finality tag, a signer no longer takes up a repair that a reorg has removed, nor asks a node without logs in a busy loop.
- One lying node of three cannot hold the API's index at a block full of paid debts. A signer whose node gave no state for a while still signs the recent heights.
- After a reorg that reaches past a repair, an equal transfer is no longer voided or paid twice. A debt that a repair has restored is not asked for again.
- A debt that was restored by hand, a repair of one end alone, or a call with too old a basis no longer has a later plan repeat or void a transfer.
- A plan always restores a wrongly voided sum as a debt, and no longer delivers payouts again for it. A payout that a wrong repair repeated counts against its recipient's debt.
  The audit, `admin repair`, `resume` and the handover match all past incidents, so no wrong repair is called sound because another followed it.
  Nor is one because a node left out a parked payout or a payment. A pruned node outlasts the search of those logs, also during and after a move.
  A payment in the block of a handover no longer leaves the audit without a verdict. Both files give the same shortfall if a Vault was retired with a wrong debt.
- A too-deep reorg between the two handovers no longer stops the move, and `drained` warns of what a retired end leaves behind. The monitor takes a forged refund
  to a retired Vault for no shortfall, and alerts for dollars that leave a waiting one.
- A theft between the two ledgers' handovers no longer stops the move. `trestle admin repair` then asks for the true shortfall, and names a Vault that counts it.
  The audit calls a transfer to a retired end `lost`, and the API sends a creditor to the newest Vault.
- A coordinator far from its node keeps up with peak at a very high base fee, and a stranger who fills one or two blocks no longer makes it sit out the next.
- A signer's feed has a new field, `head`. The API calls a halt `stalled` if most signers bear it out, also after they restart. A few clients cannot use up its `node_rate`.
- A sponsored call signs with at most ten nonces, and a transaction that was refused does not count as a revert.
- The stand-in ledgers elect a leader on slow disks, and a busy leader no longer splits a flood of up to 60,000,000 gas over two blocks.
- `trestle admin repair` refuses, unless forced, while a transfer's fate rests on an earlier repair that only one end has confirmed. The audit lists it under `doubts`.
- `trestle audit --full` finds a past loss whose logs a node hides, from the Vault's balance in each block. Without archive nodes it counts the
  blocks as `unproved`, and says that it cannot tell whether the history is complete.
- A dollar that limits the size of a transfer stops no lane. A larger payout becomes a debt, which `payDebt` pays in parts.
- A repair restores the voided rest of a debt that turns out true, and the audit gets past a block full of one creditor's payments.
- On anvil, a read that meets the mining of a block no longer fails with an arithmetic underflow. On chain IDs 31337 and 31338,
  each read of state is made twice, because anvil can answer from the next block.
- Under a small burst cap, steady remittances no longer keep the largest transfer waiting for good.
- A batch sent near `max_fee_gwei` or a node's fee cap no longer sticks. One that could never be replaced tips all that the limit allows.
- A standby coordinator steps in on time with a wrong clock, and no longer collides with a working one under high fees, after a pause
  of the token, or in full blocks. `max_entries_in_flight` follows the traffic unless it is set.
- `trestle relay` starts as soon as a transfer is final. A full checkpoint of deposits fits a transaction with over 20 signatures.
- A repair puts right a wrong one that was resumed by force, restores a voided debt that turns out true, and gets past a block full of paid debts.
- The audit accuses nobody through a ledger whose clock is fast, or by a range that ends at a lagging node's head. On a running bridge it takes 30 s
  longer to name a theft.
- An admin command waits for a new block before it finds nothing to do, and leaves no transaction in the mempool that could undo a later one. `resume`
  waits for a refill even if the loss is not final either.
- `trestle audit` and `trestle admin` conclude nothing from nodes that are cut off, on different branches, or behind during a reorg. More
  than half of the listed nodes must answer, and a chain that is idle for over a minute needs `--max-head-age`.
- `trestle admin --send --wait` returns only once the goal is final, and a call that a reorg drops is sent again.
- `admin resume` waits until the payment that restored the backing is final, and stops if either ledger is paused while it waits.
- `admin resume --force` tells the monitor whether the other ledger's cursors are true, so that it answers no later forgery.
- The monitor pauses both ledgers for a theft in the last block before a stall, also one that replaces a pause, and for a loss in a paused Vault during its absence.
- `admin confirmations` and `checkpoint-size` refuse what `deploy` refuses, and `deploy` refuses a file with the wrong `deployed_at`.
- The Go client reports a delivery or an end only if more than half of its listed nodes show it, and follows a transaction that other
  contracts have padded beyond a node's limit on replies.
- In full blocks, a standby that takes over outbids the other coordinator once, and that one gives way. A coordinator keeps up with peak at 200 gwei and more.
- One bad node no longer stops delivery, even if it misstates state. A coordinator now repeats its reads of state at each of its nodes.
  A transaction goes to every listed node, and a node that hangs or claims a false
  height is asked last. A spare that is down, a dead HTTP/2 connection and a long reply on a WebSocket no longer fail a sound node.
- A signer does not start until its destination's node has caught up, and says so when its key or disk hangs. `FeedDown` and
  `QuorumAtRisk` fire for signers that abstain or have halted, whose replies now count as `out`.
- A signer serves a delivered height checkpoint until its delivery is final. A reply with 256 of them may have more to follow.
- A signer that waits for Brindle signs no more entries than its record has, even if its node gives a false count for an earlier block.
  Nor does a signer sign another hash for a count that its record has.
- After a reorg to a shorter branch, signers sign what is final on it without waiting for it to regrow. Their record has a new field, `time`.
- A signer that was frozen says `signing` only once it has reached its node's newest block.
- A signer reads a deep reorg 16 headers at a time, and not one by one.
- Under a tag, a signer that lacks the logs for a lane checkpoint still signs the blocks that signers share.
- A stalled TLS connection cannot stop a listener or a shutdown. A service that is told to stop exits within 30 s.
- An API key is removed from a WebSocket's closing frame, and in its escaped forms.
- A repair that was interrupted, or whose resume was, could make a later repair void an equal honest transfer. `repair` has a new
  argument, `basis`, in both contracts. `admin resume` refuses while only one end has been repaired.
- The web app could pay twice after a second tab, a closed tab and a reorg, or a change of account. It now keeps each order with its
  sender until it is final. It no longer pays a contract wallet's own address on the other ledger by default.
- The SDK passes over a replica that is behind, and refuses a used reference only once the payment that used it is final.
- With its default `min_block_time`, the monitor could pause an honest bridge after a reorg of a ledger with sub-second blocks.
- The Go client and the SDK raised a fee that the node had refused as too high. They now lower it.
- The monitor pauses only on proof. A reorg to a shorter branch, or a sequencer that catches up, no longer pauses an honest bridge.
- A monitor no longer spends its balance on pauses that revert, or on fee bumps that never reach its node.
- Coordinators deliver a block of any size and a backlog of any length in bounded memory, and use every block of the Minter
  from a distant node. `max_entries_in_flight` now applies to each lane.
- A standby coordinator takes over from a rival that is too slow, at any pace.
- Large deposits that a cap holds back no longer slow the remittances at the Minter.
- In full blocks, coordinators bump the fee of their pending batches and no longer send overlapping ones. A pause no longer
  raises their tip.
- Coordinators size batches to the node's fee cap, so releases continue when the base fee is high.
- At a very high base fee, a batch whose request is lost twice no longer holds up the rest of that block's releases.
- Coordinators no longer pipeline a batch that a cap's refill would revert.
- After a reorg, a replacement event has a new ID, so receivers no longer drop it as a duplicate.
- Voided entries no longer count against the caps in a transfer's status.
- A signer with a fast clock signs again after `max_head_age`. It shows `abstaining` until the clock is set, because two nodes that are
  delayed alike look the same.
- Signers keep up with a block of any size, a distant node and a backlog of any length, in a few megabytes.
- The lab's ledgers refuse a request with over 200,000 JSON values. One `eth_simulateV1` could take 2.5 GB of a node.
- The lab's ledgers keep producing blocks when their leader's clock is wrong, and elect a leader on slow disks.
