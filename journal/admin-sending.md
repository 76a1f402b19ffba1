# An admin's call keeps one nonce

## The problem

The contracts run an admin's call as often as it is sent. The commands made up for that with 630 lines of their own: a sending loop, a search of blocks and logs for a call whose receipt
was missing, and a transaction that did nothing, to prove the nodes current. That code had 19 bugs, six of them caused by a fix, and four stayed open. `deploy` had a second loop.

## What was chosen

Both use `txmgr.Ensure`. Every transaction of a call has one nonce, so one run makes it at most once. If that nonce is used and no receipt comes within twelve blocks, the command says that it cannot tell.
Twelve is the ten blocks of the latest receipt that a test had, and a margin. A pause and a cancellation may take another nonce, because a second one costs nothing and a late one can.

| Change | What it gained by itself |
| --- | --- |
| One nonce | One run can no longer make a call twice, or leave a copy behind. The search of blocks went. |
| A pause waits for finality | A reorg, or a command that fills a gap, no longer leaves the bridge running after exit 0. |
| `cancel-all` always sends | It needs neither a new block nor a proof that the nodes are current. |
| `--replace-pending` | No command replaces a stranger's transaction unasked, so none cancels a pause unasked. |

## A call behind a gap

A reorg can drop an earlier command's transaction while this one's is pending. There were three options.

| Option | Result |
| --- | --- |
| Fill the gap, as before | Replaces what it did not send, which may be a pause ([clients-96](bugs/clients-96.md)). Kept for a pause, and behind the flag. |
| Withdraw the call and exit | Rejected by reading. A script that retries then takes the free nonce, and releases a resume that waited above it, which filling never did. Kept for a resume, as before. |
| Wait, and withdraw when interrupted | Chosen. It touches nothing, and running the dropped command again restores the first order. |

A cancellation cannot wait, since `cancel-all --watch` runs unattended. It withdraws its copy and takes the free nonce.

## Wrong guesses

- That `Ensure` would do as it was. It waited three blocks before reporting a lost nonce, which delays a pause by 36 s on Ashgrove, and it raised no fee on a ledger that idles. `Job.Eager` has both.
- That a gap is always another command's. A handover in several steps has a proposal for each, and waited behind its own dropped step. The sender now remembers its nonces.
- That a pause could be done once the state shows a pause. A node that lags shows an earlier command's ([clients-97](bugs/clients-97.md)). The state only decides how soon to send again.
- That one nonce closes [clients-87](bugs/clients-87.md) and [clients-91](bugs/clients-91.md). It does for one run. A second run still signs a second copy, so both stay open.

## What it costs

A call that loses its nonce to another command used to go on by itself, and now needs a second run. Through nodes that withhold receipts for over twelve blocks but list their blocks, a pause used to be made once, and is now repeated.
