Status: open
Test: go test ./client ./internal/api ./internal/admin -count 1 -run '^(TestASlowClockDoesNotHide|TestAPaymentsOwnBlockGivesTheTime|TestTheStatusHasTheTime)' && make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGivesNoOldBalanceWithASlowClockOrOnAnIdleLedger$'

# A slow clock hides nodes of both ledgers that lag by as much

**How it showed.** With a clock that is a minute slow, and nodes of both ledgers that keep making blocks a minute late, an old block proved an
absence. `status` then called a new transaction unknown, or gave an earlier stage. An API replica gave a 404 for a deposit that was in a block.

**Cause.** The client judged a block's age only by its own clock and by the other ledger's ([clients-2](clients-2.md)).

**Fix.**

- The client reads the date of a reply from each signer's feed, and takes the third earliest, or the latest if fewer answer. A block must be stamped after the question by that time too.
  Two dishonest signers cannot make it early while one honest signer answers, nor late while three do, and it can only make the client wait for a later block.
- **A denial, "dropped", a stage that is not final, a balance, a quote and a refusal need three signers to have answered**, so that one of them is honest. Otherwise the client cannot tell, and says what its nodes show.
  For a payment, its own block gives the time in their place.
- The SDK's `balance` and refusals need a block that is stamped after the `time` in an API replica's status, which is there only while that hears three signers. The SDK already takes a replica's word for a transfer's end.
- An API replica reads the same dates every second. It gives no 404 or empty list without three, and is `behind` if its block is too old by three of them.
- Without three signers, the time is also read from the dates of the nodes' HTTP replies. It is what more than half of a ledger's listed nodes have reached, so one of three cannot raise it.
- `audit`, `admin status` and the admin's "Nothing to do" use both, the signers' only if `--config` lists them. Since those may be the thieves, it holds up no call.
  The error used to advise taking `signers` out of the file, which is then refused, by reading. It now names the flags.
- Without three signers, `admin --send` sends a transaction with random data on each ledger that it would leave alone, and reads again from that block on. No node can show that block early.

**Still open** for `audit`, `admin status` and a "Nothing to do" without `--send`, if no honest signer is heard and the nodes give no true date, as when they run on the same machine. They name their blocks and times ([clients-62](clients-62.md)).
By reading, a replica's `time` and `behind` can also be wrong from when its machine resumes from a suspension until it next hears the signers, which is normally a second.

**No evidence from the nodes can close it.** Here are two worlds.

1. The clock is true, the nodes are current, and no signer is listed or in reach. The audit says "sound", and is right.
2. The same, with every message to the machine and every clock on it a minute late. In that minute the bridge was robbed.

The command reads the same bytes at the same readings of its clock. So no number of new blocks, no spacing of them and no comparison of the ledgers tells the two apart. Only a block that depends on the question does, and
that takes a transaction, for which an audit has no key.

**No fix is left to try.** A command that acts alike in both worlds is wrong in the second unless it refuses in the first. Any other source of the time is one more witness, which can be out of reach as the signers are.
So the only fix is to refuse in both: no verdict and no "Nothing to do" without three signers. It was built and undone, and `TestARecoveryAndAMoveOnAnIdleLedger`, in which no signer runs, failed.
The first world is every audit by the flags, and every recovery in which the signers are stopped or are the thieves. So it would end the audit's promise to need only the ledgers, and let thieves withhold a verdict by closing their feeds.
That was judged worse than the bug. A command that has a key needs no such choice, and is fixed.

**Test.** The cases without signers were expected failures in the client, the API and the SDK, and now pass. `TestASlowClockDoesNotHideTheLagFromTheAdminWithoutSigners` is expected to fail.
`TestASlowClockDoesNotHideFromASenderThatThereIsSomethingToDo` fails without the admin's own transaction.
The new cases failed with their part of the fix taken out: three signers for the client and for the API, the nodes' dates, and `behind`.

**Cost.** While three signers are out of reach, the client gives no denial, balance, quote, refusal or stage that is not final, and says so after 10 s. So `status` then tells of a wait for signatures only in its error, and exits 1.
The SDK gives no balance, and no `RefusedError` for what a block shows, without an `api` that hears three. Each takes a request more, and up to a second. A replica gives a 503 for a 404 or an empty list, after 5 s and a block.
A retired bridge needs its successor's feeds in the file. Payments and what is final need none, but a repeat of a payment waits until that is final.
Each question makes a request to each signer, at most every 200 ms for one client ([clients-46](clients-46.md)), and every second while too few answer, and then to each node too. Each round takes up to 2 s if they hang, and can delay an admin's call by that, but not a pause.
Without three signers, as by the flags, `admin --send` pays for a transaction and waits a block more on each ledger that needs no call. If its key has no gas there, or the transaction is in no block after two minutes, it exits 1.
That delays its calls on the other ledger, but not a pause or a cancellation. Like a call, it replaces a transaction of the same key that has been stuck for three blocks.
While fewer than three honest signers answer, one with a fast clock can withhold what is not final. So can a fast clock on most of a ledger's nodes.

**Tried against it.** A true clock shows the lag, and so do current nodes of the other ledger (`TestASlowClockDoesNotHideANodesLag`).
A retry with the same reference still pays once, and what is called final is final.
One reading found that it took three honest signers to correct the clock where one will do. Another added `audit` and `admin`, and found [clients-30](clients-30.md).
A third took out the need for three signers, in the client and the API, and the API's use of their lead: a test failed each time. It found [clients-40](clients-40.md) and [clients-41](clients-41.md).
It also ran the demo's network. With one or two feeds listed, a balance, a quote, a denial and a refusal (exit 2) were given. With dead or hanging feeds those exited 1, while a deposit, a burn with `--wait` and a final status went through.
A replica gave a 404 with two signers frozen, a 503 with three, and a 404 again on their return. The request for a node's date took its password only to that node, followed no redirect, and put no secret in any output.
The parts for a stage and for the SDK came later. Their second reading found [clients-60](clients-60.md), [clients-61](clients-61.md), [clients-62](clients-62.md) and [sdk-45](sdk-45.md).
By reading, the API's `time` can only raise the stamp that the SDK waits for, and is in nothing that a wallet signs. A reading of the admin's own transaction found [clients-63](clients-63.md).
A ledger that needs a call gets no such transaction, so `done` there speaks only of that call.
`TestARetryGetsAStuckPaymentThrough`, in which no signer runs, found that a repeated `deposit` then exited 1.
It now exits 0, and gives no stage.
The story `blackout` then broke one check: seven of those errors said that a transaction had "moved no money". They no longer say so (`TestWhatCannotBeToldIsNotSaidToHaveMovedNoMoney`). The story was not played again.
