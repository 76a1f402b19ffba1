# The journal

One file for each decision: the problem, the options, what was measured, and the wrong guesses. An entry records the time
of its decision, and [the manuals](../docs/README.md) the present. An option that was built and lost is in the history,
at the commit that its entry names.

| | Question |
| --- | --- |
| **The protocol** | |
| [evm-contracts](evm-contracts.md) | What enforces the rules? |
| [checkpoints](checkpoints.md) | What do signers sign, if they never talk? |
| [lanes](lanes.md), [lanes-or-deferral](lanes-or-deferral.md) | How does a remittance pass a whale? |
| [caps](caps.md), [notice-or-bucket](notice-or-bucket.md) | How much can three stolen keys take? |
| [repair](repair.md) | How does the bridge go on after a forgery? |
| [contract-gas](contract-gas.md) | Where does the gas go? |
| **The services and clients** | |
| [when-to-deliver](when-to-deliver.md) | At once, or in fewer batches? |
| [latency](latency.md) | Where does a mint's time go? |
| [monitor](monitor.md) | How is a thief told from a lagging node? |
| [paying-once](paying-once.md) | What makes a retry safe? |
| [status-without-an-index](status-without-an-index.md) | How is a transfer found with a node alone? |
| [api-index](api-index.md) | How is it found among millions, through reorgs? |
| [web-and-sdk](web-and-sdk.md) | How does a browser send, with no key on the server? |
| [operations](operations.md) | How do five operators set it up, on other people's chains? |
| **The lab** | |
| [ledger-consensus](ledger-consensus.md), [ledger-pool](ledger-pool.md), [ledger-storage](ledger-storage.md) | How do the stand-in ledgers agree, accept and store? |
| [genesis-layers](genesis-layers.md), [load](load.md) | Where do two million users and their traffic come from? |
| [faults-from-outside](faults-from-outside.md), [liars-and-chaos](liars-and-chaos.md) | How is a program broken that has no switch for it? |
| [checker](checker.md) | How is a run judged? |
| **The evidence** | |
| [baseline](baseline.md) | How fast was it before any tuning? |
| [model](model.md), [contract-tests](contract-tests.md), [invariant-tests](invariant-tests.md), [simulation](simulation.md) | What does each kind of test show? |
| [contract-review](contract-review.md), [service-review](service-review.md) | What did hostile reading find, and which risks stay? |
| [separate-machines](separate-machines.md) | What do distance, power cuts, an hour and ten times the load do? |
| [promises](promises.md) | Which promises were checked from outside? |
| [bugs](bugs.md) | What has been wrong, and which test guards it now? |
