# The deployment file names every end

**Problem.** An end can now be replaced while its inbox stays. Every program has to know where to send calls, and whose logs to read.

| Option | Outcome |
| --- | --- |
| Follow `Reader.status`, and have it list the predecessors | Begun, and dropped. A depositor gives the end in service an allowance, so one lying node could have named a thief. With version 1 no node could move money |
| The file lists the ends, and the ledger picks among them | Kept. A successor's file works before and after the handover, so operators restart one at a time. No log filter depends on a reply |

The price is that a program with an outdated file stops at the handover. That was wrong for the monitor, as [its review](reviewing-the-monitor-and-the-audit.md) found, so it alone follows an end that its file lacks.

**A successor has its own `Reader`.** The first version reused the old one. Inherited code may be another release's, so `doctor` could only have warned of a false `Reader`, which can make a signer sign anything.
No contract names the `Reader` either. An audit from two addresses, and a read from before a successor's `Reader` existed, therefore create one inside an `eth_call`.

**Deploying takes nine or ten transactions on a ledger,** for about 20,000,000 gas, where it took one of 9,000,000. That does not fit one transaction, so no factory was built.
- A node cannot simulate a constructor before the earlier contracts exist. `deploy` runs them all in memory first, and passes their calls of existing contracts to the ledger. `doctor` compares code in the same way.
- Some constructors log nothing, and nodes prune old state and their index of transactions. So the file lists the blocks of the creations, and a run that is resumed without a file reads whole blocks back to its first.

**Tables of recipients.** A payout's log names a table in another log, which has no chunk to filter by. One query for each table would read only 16 small deliveries in two round trips.
The reader asks for up to 256 tables at once, over the blocks that it has just read, and for a quarter as many each time that a node refuses.
