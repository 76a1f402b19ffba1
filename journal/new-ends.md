# New ends: modules, orders with fees, fills, rows and onward transfers

**The problem.** At 47ddc915 the Vault had 21 bytes of room and the Minter 34. Five features needed the ends, and users pay for every move, so all had to be designed at once.
The Escrow, the Inbox, `References` and an existing token could not change. Their bytecode is still the same, byte for byte.

Gas is from `make gas-table`, under Osaka unless Amsterdam is named. "Estimated" marks what was worked out and not measured.

| Gas in the gateway's mix | 47ddc915 | A prototype | Target | Now | Amsterdam |
| --- | --: | --: | --: | --: | --: |
| Mint and signed burn, moved bridge | 25,813 | 22,606 | 23,000 | 22,827 | 39,281 |
| The same, new bridge | | 21,283 | 21,500 | 21,488 | 37,940 |
| Deposit and release | 1,789 | 1,470 | 1,500 | 1,474 | 2,147 |
| Fill and repayment | | 10,256 | 10,500 | 10,281 | 18,936 |
| What fills add to other mints | | 5 | 20 | 2 | 2 |
| Onward transfer, each with its own refund address | | 55,739 | 6,000 | 4,581 | 5,919 |

## The split

The permanent contracts obey one address, and readers filter logs by it. So the pieces run behind that address, by `DELEGATECALL` to immutable addresses.

| Option | Verdict |
| --- | --- |
| Move batches and signed orders out, as the prototype did | It frees 3,458 bytes of the Vault, which is short of 4,000 before any new function is added |
| A bare dispatcher, with everything in modules | A module adds 2,679 gas, which is 4.7% of a single burn |
| **Move deliveries out** | A delivery costs at least 175,000, so nobody notices. The Vault has 17,568 bytes and the Minter 19,629. The largest module has 13,921 |
| The end creates its modules | Their code exceeds the limit on init code, and under Amsterdam a block's gas (estimated) |
| A `fallback` that routes by selector | The end's ABI would not list its functions. One-line stubs do, and the compiler checks them against the interface |

`Core` has the storage and the constants. Only the delivery module declares more storage, so no two modules share a slot.
Each module has its own copy of the constants, and the end's constructor compares a hash of them. A module that is called directly finds its own storage `Waiting`, and refuses.

Every part but the delivery module may be zero. The end then refuses its calls by name, and its kinds of entry. `deploy` gives every part: see [ends-in-service](ends-in-service.md).

**What outlives a move.** `Fills`, `Rows` and the `Forwarder` ask the Inbox who the end is, so a handover from an old end, which knows only three permanent contracts, needs nothing new.
A successor's constructor refuses to drop one, or to replace the first two. The two switches, closed deposits and open onward burns, are copied in `takeOver`.

**Wrong guesses.**
- The first split made a mint with its own header 5.2% dearer, and a lone release 3.8%. The cause was not the module. It was a variable item size in the loop over spans, and a scratch buffer sized for the largest item.
  Building each chunk's segments in place, with no copy and no checked slices, gave back 531 and 5,272 gas. No transfer is now over 3% dearer, and a test keeps it so.
- Entries that a delivery only carries, as proof, became 187 gas dearer each, and no figure in `lab/gas` showed it. The simulation did: blocks of 8,000,000 gas took 768 releases in place of 913. The kind is now tested once for each span.
- "Does my predecessor have parts?" was an immutable. Verification runs the constructor again after the handover, when that branch is skipped, so the code differed. A drill of a move caught it. The end now asks each time.

## Entries and logs

Entries stay 51 bytes, and `Queued` and `Delivered` keep their fields. There are three new kinds: a fast deposit (4), an onward burn (5) and an onward deposit (6). [contracts/README.md](../contracts/README.md#the-bytes) has the layouts.

## Orders

`DepositOrder` and `BurnOrder` have the fee, its collector, the last ledger and the refund address as plain EIP-712 fields.

**The owner.** A packed burn leaves the owner out and recovers it, which saves 20 bytes. With no owner in the type, one signature would also be good for every smart account that the key controls.
So the type has an `owner`, which is zero in the packed form and must be the account in the full one.

**The fee is a transfer.** Burning the amount and the fee, and minting the fees as one sum, would cost almost nothing more. But only a delivery may mint, and an issuer's allowance would be spent on fees.
A fee therefore adds 8,186 to a packed burn. The Minter first checks that each owner can pay all of its orders in the call, since a fee that failed would revert the others.

**A deposit's fee** cannot come out of the Escrow, which would book it as a payout. With EIP-3009 the dollars pass through the Vault, so the customer still signs the token's authorization once.
`depositPacked` calls the end again for each order, with fixed gas, because nobody can ask a token in advance whether it will refuse.

**One sender's 100 orders a second.** The window of 64 was half of the cause. `burnSigned` takes orders by lane, so a sender's order in lane 1 ran after its later ones in lane 0, and expired if those were 64 ahead.
`burnPacked` uses the numbers in the order given, and sorts into lanes afterwards. A test sends 330 of one owner's orders in one call. The window is in the token, and did not change.

| What each change saved | Gas |
| --- | --: |
| The packed order, with its loops in assembly, against `burnSigned` with a note | 2,570 |
| A third filter for dead ends, and two filters in the loop. With 40 dead ends, the old two let 2.3% of recipients through to storage | 97 a mint |
| No collector in a call without fees, which spares the search for one | 139 |
| Not testing `ecrecover`'s success, which only too little gas can spoil | 17 |
| A new token's loops in assembly | 175 a mint and 1,065 a burn |
| The packed order's scratch at a fixed address, which spares 17 additions | 94 |
| *Not built:* no check for dead ends in a first Minter, whose Vault has refused the same ones | about 85, from a profile |
| *Not kept:* a holder's slot that needs no hash | 81 a pair |
| *Not built:* a log without the owner | 370 in the prototype |

That left a new bridge at 21,653. A trace of each opcode then showed about 1,500 gas of loops in a pair, and these took 165 of it, each by that trace. None changes a format or removes a check.

| Change | Gas |
| --- | --: |
| The packed order's loop has one branch, finds a row by one mask, and keeps its constants on the stack | 55 |
| The token builds a window with one mask, and its rare case reads the account again, so nothing stays on the stack for it | 38 |
| The token mints runs between skipped entries, and tests no bit for each | 29 |
| The token answers in place, without a copy | 15 |
| The queueing loop has one branch and one comparison | 14 |
| A delivery reuses each chunk's memory, and looks for dead ends six at a time | 15 |

The compiler's use of the stack decides as much as the source. Three other forms of the token's loop cost 15, 30 and 46 gas more than the one that was kept.
The three rows that were not built or kept each had a price: a guard, the token's layout, or a second decoder in every reader.

## Fills

A lot's ID has only what the depositor chose. Its entries' header is a hash of that ID and of the Vault's terms, and a delivery must give the lot or revert. A filler gets one bit for each payment, and a mint goes to it only by clearing one.

An open header with the depositor in it would be easier to read. But a delivery can cut a lot anywhere, so the Minter must know an entry's place in its lot, and five spare bytes cannot commit to that.
A record for each payment would cost 22,100.

Against the prototype: the record is a contract of its own, a lapsed backlog is refunded even if it was filled (the mint has no room then), and a void entry needs no lot.
`Offered` is logged for each chunk of a lot, and `LotsGiven` for each delivery, so a query by chunk is enough, and a thief cannot hide what it delivered.

A test of the costliest checkpoint, with 256 lots and as many fillers, did not fit a transaction with an issuer's token. Each filler's sum was read from the start of the chunk, so the cost was quadratic. It is now added up as each lot is taken.
Such a checkpoint costs more than one of new holders, so `deploy` allows 51,000 an entry with an issuer's token.

The code for fills first ran once for each segment, and added 137 gas to a mint with a header of its own, against a target of 20.
Now a plain deposit passes the one test of its kind that it always needed, and a second pass looks for lots only in a chunk that has some. Such a mint became 238 cheaper, and a repayment 11 dearer.
What fills still add is measured against `Mints` with that code cut out ([scripts/without-fills](../scripts/without-fills)): 2 gas in the gateway's mix, and 9 among separate deposits.
An earlier row compared an end with every part and one with none. Both had the code for fills, so its 10 gas were the longer list of dead ends.

## Onward transfers

| Option | Gas on Ashgrove | Verdict |
| --- | --: | --- |
| A purse for each refund address (the prototype) | 55,739 | The second leg's refund went to its depositor, so each address needed a depositor of its own |
| The first Vault calls the second, and catches a failure | not built | A submitter's gas could choose the outcome, a short pause would turn transfers back, and another route's code would run inside a delivery |
| One segment and one `Queued` for each entry | about 8,000, estimated | A segment costs 2,500 and a log 4,000 |
| **A `Forwarder`, with the refund address in each item** | 4,600 | Chosen. among 100 it is 7,950, and alone 346,527 |

What removed the purses is that the second Vault writes the refund address into the entry's header, so its own Escrow refunds that address.
What removed the segments and logs is that a header with no sender stands for many, whose senders are in the items or the note.

The first delivery pays the Forwarder as one more row, and calls no other route. For an hour anyone can forward a parcel, and after it anyone can give it back. Nothing is caught, so only the clock decides.
A parcel takes one slot, with a bit for each transfer. A refund address that the token refuses keeps its bit, so there is no second book of debts.

The Minter has no list of routes: with 16 routes that would be 240 more timelocked calls, and a burn to an unknown ledger just comes back as dollars.
It does have a switch, because the Minter moves first, and an old Vault would stop its lane at the new kind.

If the token refuses the Forwarder's sum, the refund addresses are paid at once. With a token that limits a transfer's size, a submitter can therefore choose between the two ends by how much it delivers together. Both ends are right, and USDC has no such limit.

**A move keeps the Forwarder.** The contracts would take another, but `deploy` refuses it. Parcels outlive a move, and the API, the audit, the monitor and the carriers each follow one address for a route's whole history.
Each would need a list, with the block at which each entry took over. The Forwarder holds an hour's transfers at most while they are carried, and a faulty one can be closed, so that was left as a limit.

## Rows

A row is a text, a recipient and an amount, recorded across payers by the call that pays it. It costs one more slot: 47,902 against 24,607, and 224,067 under Amsterdam.

A stranger could have used a row up without paying it in three ways. With a short lifetime it might expire, so a row always has the longest. With a filler's fee the recipient would get less, so the row's amount is what is left after that fee.
As an onward transfer it might come back, so there are no onward rows. A row whose deposit is refunded stays used, as a reference does, and the record names who paid it and when.

## Amsterdam

[state-gas-1](bugs/state-gas-1.md) is the one fixed amount of gas that could choose an outcome.

| Option | Verdict |
| --- | --- |
| A floor on `payout_gas` | It is in the Escrow, and the right floor depends on the token |
| Always require state gas | A ledger whose blocks hold under 16,777,216 gas has none, and today's coordinators bring none |
| See whether `payOrPark` used up the budget | Parking fills slots itself, so a blocked recipient would look the same, and stop its lane |
| **Offer the payout once more without parking, and probe for state gas if it ran out** | Chosen. The probe fills and empties a slot, and reads its price |

A token that burns all of its gas when it refuses would stop a lane for as long as nobody brings state gas. So the check is off from a `payout_gas` of 600,000, which the admin can set.

| Other fixed amounts | Under Amsterdam |
| --- | --- |
| The Escrow's margin of 10,000 for its call | A cold call costs 3,000 |
| The Sponsor's margin of 50,000, and 20,000 in `depositPacked` | A cold call with value costs 14,300 |
| An order's own gas | Too little only passes the order over |
| A mint | It has no fixed amount. A test tries every gas limit in steps of 10,000, with both tokens |

## What two reviews changed

Both reviews began once the features were written, and each found a way to take the Forwarder's dollars that no test or fuzzer had. No deployed bridge had a Forwarder.

| Found | Change |
| --- | --- |
| Two unknown parcels, each too short for a transfer, made one between them | An unknown parcel is skipped before its bytes are touched |
| Parcels can share their bytes in calldata, and overflowed a buffer that was sized by the call | The Forwarder and `Filling` add up the lengths first |
| A false second route could deliver a parcel in the middle of `forward`, and pass its dollars off as its own | `hold` takes the reentrancy guard |
| With 85% of a slot's state gas left, the probe saw Osaka's price. The first test's steps of 50,000 missed that gap | It probes two slots, once in a transaction |
| An empty Forwarder is a new holder, so a want of state gas turned onward burns back | Its row gets the same check as a payout |
| A stranger could expire a busy sender's orders, by submitting every 64th first | An order can name its `submitter` |
| A filled deposit that was refunded looked like one that was never paid | `NotRepaid` |
| A contract's default refund address may be nobody's on Ashgrove | A contract must name one |
| A wallet showed a deposit's route only as a contract's address | `DepositOrder` has the chain ID |
| A bug in the Forwarder could never have been mended | A move may replace it |
| One command of the guardian's is to pause every route, and it could not pause | It can. A rogue guardian can therefore stop the bridge until it is replaced, where before it could only block changes |

**Not fixed.** A stranger whose row is refunded has used it up and paid nothing. That takes a refused recipient, or 26 hours without a mint. The Vault cannot tell which row a refund is for, short of storing each row's entry and searching for it at every refund.
So the payroll [checks the outcome](rows-across-payers.md) of a row that another has paid.

## Not built

Caps that shrink while no monitor checks in, and a `resume` that needs changed fees, would both fit now. Neither was asked of the contracts.
