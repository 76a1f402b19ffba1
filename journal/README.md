# The journal

One file for each decision: the problem, the options, what was measured, and the wrong guesses. An entry records the time
of its decision, and [the manuals](../docs/README.md) the present. An option that was built and lost is in the history,
at the commit that its entry names. The work between 7c56a28 and f64462f was joined into that one commit, so a hash that git does not know,
here or in the manuals, names a step within it.

Each bug has a file of its own, `bugs/ID.md`, which starts with its status and the command that runs its test. [bugs](bugs.md) lists earlier ones.

| | Question |
| --- | --- |
| **The protocol** | |
| [evm-contracts](evm-contracts.md) | What enforces the rules? |
| [checkpoints](checkpoints.md) | What do signers sign, if they never talk? |
| [finality-by-tag](finality-by-tag.md) | How does the bridge wait for a `finalized` block, and why do small transfers wait too? |
| [lanes](lanes.md), [lanes-or-deferral](lanes-or-deferral.md) | How does a remittance pass a whale? |
| [caps](caps.md), [notice-or-bucket](notice-or-bucket.md) | How much can three stolen keys take? |
| [height-and-lane-checkpoints](height-and-lane-checkpoints.md) | What do signers sign, so that no block or backlog is too large, and how is an entry found by its number? |
| [overload-and-fees](overload-and-fees.md) | What happens when demand exceeds a cap, and what does using up the caps cost? |
| [guardian-and-successor](guardian-and-successor.md) | Who stops a stolen admin, and how does the bridge move to a new version? |
| [repair](repair.md) | How does the bridge go on after a forgery? |
| [audit-at-any-age](audit-at-any-age.md) | How do the audit and the repair avoid reading all history? |
| [contract-gas](contract-gas.md) | Where does the gas go? |
| [batches](batches.md) | How does peak fit half of an Ethereum block, and ten times peak one delivery a second? |
| **The permanent contracts** | |
| [permanent-contracts](permanent-contracts.md) | What is permanent, and what does a move replace? |
| [references-by-state](references-by-state.md) | How does paying once cost the same after a year? |
| [books-and-debts](books-and-debts.md) | How does a resume forgive nothing, and how is a loss shared? |
| [compact-gas](compact-gas.md) | How near to its floor can a numbered entry come? |
| [rationed-slot](rationed-slot.md) | Who may make the Minter's one delivery a block? |
| [next-contracts-invariants](next-contracts-invariants.md) | What do random runs, the models and planted bugs show? |
| [next-contracts-review](next-contracts-review.md) | What did two hostile readings find? |
| [files-name-the-ends](files-name-the-ends.md) | How does a program find the end in service, and how are ten contracts deployed and verified? |
| [takeover](takeover.md) | How is a bridge of version 1 taken over? |
| [planning-by-cost](planning-by-cost.md), [simple-fees](simple-fees.md) | How does a coordinator fill and time a delivery, and why did a simpler policy for fees lose? |
| [judging-the-present](judging-the-present.md), [debts-by-position](debts-by-position.md) | What answers a monitor's finding, and how does a repair correct debts? |
| [client-by-state](client-by-state.md), [sdk-pay-once](sdk-pay-once.md) | How does a payment take 15 requests? |
| [index-by-ranges](index-by-ranges.md), [lab-on-permanent-contracts](lab-on-permanent-contracts.md) | What did the port change in the index and the lab? |
| [clients-review](clients-review.md), [admin-review](admin-review.md), [coordinator-review](coordinator-review.md), [reviewing-the-api](reviewing-the-api.md), [reviewing-the-monitor-and-the-audit](reviewing-the-monitor-and-the-audit.md) | What did a second reading of each ported part find? |
| **The services and clients** | |
| [step-costs](step-costs.md) | What does one step of each component cost, and what bounds it? |
| [when-to-deliver](when-to-deliver.md) | At once, or in fewer batches? |
| [relaying](relaying.md) | How does a coordinator keep up from far away, behind a backlog, or beside a slow rival? |
| [latency](latency.md) | Where does a mint's time go? |
| [monitor](monitor.md) | How is a thief told from a lagging node? |
| [monitor-start-up](monitor-start-up.md) | What can a monitor with an empty disk know, and how soon? |
| [overload-and-clocks](overload-and-clocks.md) | How does a service know that it is behind, or that its clock is wrong, and whom does it turn away? |
| [learning-gas](learning-gas.md) | How does a coordinator cope with repricings, fee spikes and rollups, without estimating each batch? |
| [fee-caps](fee-caps.md) | How does a pause get through a node that limits fees? |
| [monitor-proof](monitor-proof.md) | What is proof enough to pause, and what if the logs cannot be read? |
| [monitor-by-number](monitor-by-number.md) | What bounds the monitor's step, and how does it follow a move to a successor? |
| [paying-once](paying-once.md) | What makes a retry safe? |
| [answers](answers.md) | What can an answer claim, and why can no reader show that a block is the newest? |
| [one-sending-loop](one-sending-loop.md), [admin-sending](admin-sending.md) | Who owns a key's nonces, and how is a call that the ledger would repeat made once? |
| [api-answers](api-answers.md), [audit-at-once](audit-at-once.md) | How do the API and the audit answer at once, and still tell lag from a forgery? |
| [status-without-an-index](status-without-an-index.md) | How is a transfer found with a node alone? |
| [api-index](api-index.md) | How is it found among millions, through reorgs? |
| [api-health](api-health.md) | When may the API say "healthy", "the same event" or "voided"? |
| [web-and-sdk](web-and-sdk.md) | How does a browser send, with no key on the server? |
| [keys-in-a-kms](keys-in-a-kms.md) | How does a role keep its key in a cloud, and what does that cost a program that does not? |
| [other-nodes](other-nodes.md) | What does a sender do with a refusal in words that it does not know? |
| [operations](operations.md) | How do five operators set it up, on other people's chains? |
| **The gateway** | |
| [gateway-intake](gateway-intake.md), [gateway-storage](gateway-storage.md) | How are 3,000 requests a second checked and put on disk, while a replica may freeze? |
| [gateway-dispatch](gateway-dispatch.md), [gateway-following](gateway-following.md) | Who seals a batch and when, and how are a million payments followed? |
| [linked-batches](linked-batches.md), [gateway-recovery](gateway-recovery.md) | How is nothing paid twice when the database is lost? |
| [gateway-orders](gateway-orders.md), [float](float.md) | How are customers' orders kept from expiring, and how is the float refilled? |
| [one-account-at-peak](one-account-at-peak.md) | Can one account send peak without a gateway? |
| [treasury-review](treasury-review.md), [gateway-dispatch-review](gateway-dispatch-review.md), [gateway-store-review](gateway-store-review.md) | What did a second reading of each part find? |
| [gateway-in-the-lab](gateway-in-the-lab.md), [gateway-power-cuts](gateway-power-cuts.md) | How is a payment judged, and what did the runs on one machine and on many show? |
| **The top of the load** | |
| [after-a-reorg](after-a-reorg.md), [changing-coordinators](changing-coordinators.md), [review-of-standing-aside](review-of-standing-aside.md) | How do a reorg and a change of coordinator waste no scarce block? |
| [every-block](every-block.md) | How does a backlog of mints get a delivery into every block? |
| [filling-blocks](filling-blocks.md) | Why do releases to individuals stop short of a full block? |
| [index-storage](index-storage.md), [index-review](index-review.md) | How does the index keep a transfer in 146 bytes, forget it, and serve thousands of streams? |
| [ledger-states](ledger-states.md) | How do the stand-in ledgers keep recent states and no more? |
| [twenty-peaks](twenty-peaks.md) | What gives way at 6,000 + 6,000 a second? |
| **The lab** | |
| [ledger-consensus](ledger-consensus.md), [ledger-pool](ledger-pool.md), [ledger-storage](ledger-storage.md) | How do the stand-in ledgers agree, accept and store? |
| [genesis-layers](genesis-layers.md), [load](load.md) | Where do two million users and their traffic come from? |
| [faults-from-outside](faults-from-outside.md), [liars-and-chaos](liars-and-chaos.md) | How is a program broken that has no switch for it? |
| [floods-and-providers](floods-and-providers.md) | How does the lab imitate a hosted node, a huge block and a slow rival? |
| [checker](checker.md) | How is a run judged? |
| [governing](governing.md) | How do people carry out a replacement or a move? |
| [probing](probing.md) | How does `deploy` learn that a chain, node or token cannot work? |
| **The evidence** | |
| [baseline](baseline.md), [measured-version-1](measured-version-1.md) | How fast were the first contracts, before any tuning and after? |
| [model](model.md), [contract-tests](contract-tests.md), [invariant-tests](invariant-tests.md), [simulation](simulation.md) | What does each kind of test show? |
| [simulated-distance](simulated-distance.md) | How can requests take time in a simulation that must replay exactly, and what did that find? |
| [contract-review](contract-review.md), [service-review](service-review.md) | What did hostile reading find, and which risks stay? |
| [five-peaks](five-peaks.md), [scenarios-after-the-port](scenarios-after-the-port.md) | How much do the permanent contracts carry, and do the earlier scenarios still pass? |
| [separate-machines](separate-machines.md) | What do distance, power cuts, an hour and ten times the load do? |
| [real-parts](real-parts.md) | What did Circle's USDC, a Safe and geth show? |
| [promises](promises.md), [old-promises](old-promises.md) | What do users and operators rely on, and what became of each earlier promise? |
| [judging-answers](judging-answers.md), [outside-runs](outside-runs.md) | How does the outside check judge an answer, and what did its runs find? |
| [changed-checks](changed-checks.md), and those of [reading](changed-checks-reading.md), [sending](changed-checks-sending.md), [the API](changed-checks-api.md) and [the SDK](changed-checks-sdk.md) | Which tests were changed, and are they as strict? |
| [costs-of-fixes](costs-of-fixes.md), [changes-to-9d57691](changes-to-9d57691.md) | What did 552 fixes change, and what did they cost? |
| [next-cliff](next-cliff.md) | Which costs still grow, and what can a limited or lagging node cause? |
| [original-cases](original-cases.md) | Was the case that first showed each bug run again? |
| [bugs](bugs.md) | What has been wrong, and which test guards it now? |
