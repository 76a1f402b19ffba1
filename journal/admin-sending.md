# An admin's call runs once

## The problem

The contracts run an admin's call as often as it is sent. The commands made up for that with 630 lines of their own: a sending loop, a search of blocks and logs for a call whose receipt
was missing, and a transaction that did nothing, to prove the nodes current. That code had 19 bugs, six of them caused by a fix, and four stayed open. `deploy` had a second loop.

## The first answer: one nonce

Both use `txmgr.Ensure`. Every transaction of a call has one nonce, so one run makes it at most once. If that nonce is used and no receipt comes within twelve blocks, the command says that it cannot tell.
Twelve is the ten blocks of the latest receipt that a test had, and a margin. A pause and a cancellation take another nonce as soon as a block shows that they are needed, because a second one costs nothing and a late one can.

| Change | What it gained by itself |
| --- | --- |
| One nonce | One run can no longer make a call twice, or leave a copy behind. The search of blocks went. |
| A pause waits for finality | A reorg, or a command that fills a gap, no longer leaves the bridge running after exit 0. |
| `cancel-all` always sends | It needs neither a new block nor a proof that the nodes are current. |
| `--replace-pending` | No command replaces a stranger's transaction unasked, so none cancels a pause unasked. |

### A call behind a gap

A reorg can drop an earlier command's transaction while this one's is pending. There were three options.

| Option | Result |
| --- | --- |
| Fill the gap, as before | Replaces what it did not send, which may be a pause ([clients-96](bugs/clients-96.md)). Kept for a pause, and behind the flag. |
| Withdraw the call and exit | Rejected by reading. A script that retries then takes the free nonce, and releases a resume that waited above it, which filling never did. Kept for a resume, as before. |
| Wait, and withdraw when interrupted | Chosen. It touches nothing, and running the dropped command again restores the first order. |

A cancellation cannot wait, since `cancel-all --watch` runs unattended. It withdraws its copy and takes the free nonce.

### Wrong guesses

- That `Ensure` would do as it was. It waited three blocks before reporting a lost nonce, which delays a pause by 36 s on Ashgrove, and it raised no fee on a ledger that idles. It now reports a lost nonce at once, and `Job.MayIdle` raises the fee on a timer.
- That the timer could run on every ledger. In a test, a halt of ten minutes took the tip of a `refuse` from 0.001 to 5,000 gwei. It runs only where the ledger may idle.
- That a call which a reorg has dropped may outbid whatever has its nonce, since that is probably its own transaction. It cancelled a pause. The call now offers its last transaction unchanged, and the node's answer tells the two apart.
- That a pause without a receipt could just be sent again after twelve blocks. That made five pauses in a minute through a node that withheld receipts. Giving up after twelve blocks instead left the bridge running through a node that lagged by forty,
  and showed an earlier pause. So it watches until the blocks are stamped 30 s after the loss, which is how far a ledger's clock may be ahead.
- That a gap is always another command's. A handover in several steps has a proposal for each, and waited behind its own dropped step. The sender now remembers its nonces.
- That a pause could be done once the state shows a pause. A node that lags shows an earlier command's ([clients-97](bugs/clients-97.md)). The state only decides whether to send again.
- That one nonce closes [clients-87](bugs/clients-87.md) and [clients-91](bugs/clients-91.md). It does for one run. A second run still signs a second copy, so both stayed open.

### What it cost

A call that loses its nonce to another command used to go on by itself, and now needs a second run. So does a pause that loses its nonce while the bridge is paused already.
Through nodes that withhold receipts but list their blocks, a pause used to be made once, and is now repeated if somebody resumes within its wait ([clients-88](bugs/clients-88.md)).

## The second answer: the executor

The four open bugs all needed the ledger to refuse a copy. Each role is now held by an `Executor`, which records a command's ID and takes it only on the history that it was planned on.
`ranAt` is the job's `Done`, and a command takes its key's first free nonce as often as it has to. The handling of late receipts, gaps and withdrawals went: `nonce.go` had 311 lines, and `pending.go` has about half.

| Change | What it gained by itself |
| --- | --- |
| `ranAt` in place of receipts | [clients-88](bugs/clients-88.md). A call that loses its nonce needs no second run. |
| The history, read in the plan's own block | [clients-87](bugs/clients-87.md) and [-91](bugs/clients-91.md). A resume cannot run without the rotation before it. |
| Only the first free nonce | [clients-96](bugs/clients-96.md). |
| One command for each ledger | A repair, its correction of debts and its refill run together or not at all. |

### The ID and the expiry of a multisig's command

Cosigners check a transaction by running the command themselves. These were compared by reading, and only the last was built.

| Option | Result |
| --- | --- |
| A random ID that the first signer passes round | Every cosigner needs two flags, and the documented "run the same command" stops working. |
| An ID from the state, and no expiry | The same for everyone. But a signed pause would stay valid for ever, and so would any call of an admin that does nothing else. |
| An ID from the state and the expiry, which is a midnight | The same all day, and `--expires` covers another day. |

`--send` keeps a random ID. With one from the state, a run through a lagging node would have the ID of an earlier run, and take its `ranAt` for its own, which is [clients-97](bugs/clients-97.md) again.
Its expiry is 15 minutes from each signature, so a running command never expires, and an interrupted pause soon does.

### What the executor made worse

- A cancellation extends the history, so it voids the guardian's `replace` that is under way. `cancel-all --watch` used to cancel at every block in which anything was scheduled, so a stolen admin could have
  blocked its own replacement for good. The watch now waits until a change is through a quarter of its timelock. In a test where the thief schedules in each of 80 blocks, it cancels at most 8 times.
- A pause used to read nothing. It now needs the end in service and the executor, which is five requests. Each ledger has its own task, so an outage of one still does not delay the other.
- A Safe's file for after the timelock is void once the role has made any other call. Before, it could be signed on the first day whatever happened meanwhile.

### Finding a new owner's executor

The commands keep no state, but the run that executes a nomination must name the executor that the first run created. A CREATE2 factory would give a fixed address, but not every ledger has one.
So the command looks among the nominee and the scheduled changes for a contract with the right code and owner. Signers who endorse a replacement come before any of those, and are given `--executor`.
They check its code in a deep block, because the creator could put other code at the same address after a reorg.
