# Watching fills and parcels

**The problem.** The monitor and the audit prove a route from two running hashes and two sets of books. Those already cover a fast deposit and both legs of an onward transfer,
because each is an entry. Three things lie outside them: who was minted a fast deposit, what the Forwarder owes, and which entry a delivery settled once a deep reorg has changed its header.

## Which entry a delivery settled

A repair matches each delivery that left the source's history with an entry of equal content. A fast deposit's header is a hash of its deadline and its number, so a reorg changes all of it.

| Match by | Verdict |
| --- | --- |
| The header | Every reorged fast deposit is a loss, and is minted again |
| Depositor, recipient and amount, as for a plain deposit | Of two equal payments the oldest is voided, so one filler is never repaid and its recipient is paid twice. And three keys can invent a lot around a true payment, fill it for a millionth, and have the repair void the payment |
| The lot's ID and the place in it | Right for fills. But a payment that is sent again after the reorg, plainly or with another offer, is minted twice at the Escrow's cost |
| **The lot and place first. Then depositor, recipient and amount, unless the mint went to a filler** | Chosen. One pass over the backlog finds both, and keeps no more entries than there are deliveries |

One case is left. A filler was repaid, the reorg dropped that lot, and the payment came back in another. No log has a fill's payments, so this looks just like the invented lot.
The plan mints the payment and lists the loss, since the other choice could rob a recipient.

An onward burn's content has its refund address and its last ledger, because a thief that changes either has not carried it out. Its debt is its refund address's, and not its recipient's.

## A repayment without a fill

| Option | Verdict |
| --- | --- |
| Read `fillOf` before the delivery | It is the record that the Minter went by, so it shows nothing if that record is what is wrong |
| Remember every `Filled` | A stranger can fill invented lots without end, and a restart forgets them |
| Search the logs for the longest lifetime of a deposit | A lot's ID is known before its deposit. A stranger can fill its own lot a year ahead, and so pause the bridge at will |
| **Search back by the lot's topic until it is found** | Chosen. An honest fill is a few hundred blocks back, and one query carries 500 lots |

A missing log is weak proof, since nodes drop old ones. So the monitor pauses only if it also reads a state that lacks the fill, at 1, 2, 4 and more blocks back, with no `Filled` after it. Otherwise it raises `suspicious`.
The default audit does not look, because its cost must not grow with the traffic.

## A short Forwarder

| Option | Verdict |
| --- | --- |
| Match each outflow with a `Forwarded` or `Returned` | [forwarder-1](bugs/forwarder-1.md) logged both |
| Read `waiting` for every parcel at every head | A stranger can make a parcel of each transfer, and have it wait an hour |
| **Sum the logs, and read the state only if the balance is less** | Chosen. It takes one query and one call a block, and none while no parcel waits |

The sum is a lower bound, and a parcel's ID covers its amounts. So a missing, false or orphaned log can hide a loss and cannot invent one. That is why the books can be cut to 16 MB, and need no disk.
Only the Vault is paused. The backing is whole, and what matters is that no more dollars go in.

**A wrong guess.** The test of a wind-down first expected a filler to be repaid. A wind-down mints nothing, so the depositor is refunded and the filler loses its payment.
