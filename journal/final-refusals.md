# A refusal is final for its key

**Problem.** An attempt that a proxy has held is the same bytes as a new try. After a refusal it could be paid, though its caller had been told no ([open-5](bugs/open-5.md)).

| Option | Outcome |
| --- | --- |
| Order attempts by the caller's clock | Built in [use-3b](bugs/use-3b.md). It fails without the header, and a fast clock held a key up ([route-1](bugs/route-1.md)) |
| Final for the key and body | Lets a caller correct a request under its key. But a held first body could be paid after the second was refused |
| Final for the retention | A clock would decide again |
| Final for the key, for ever | Chosen |

**A repeat gives the first refusal,** and not a new code. A caller whose first answer was lost then still learns the cause. The field `repeat` tells a payroll that the cause may be old, so it takes the row's next key, as it does after a failed payment.

**A wrong first thought** was to store every refusal. Strangers could then have filled the disk through `[public_orders]`.

**A trap in the payroll.** After a `reference_in_use` that names no payment, as when the database has lost the rival, a run asked again every second. Each try would now have spent a key for ever, so the row is left `pending` for the next run.

**The migration** renames a column and drops an index, so it takes no time. Its new schema also stops a replica of 47ddc915, which would accept refused keys.

**Checks that changed.** Six tests of the store, the intake and the recovery tried a refused key again, and now take a new one. The clients' tests expect doubt only after `unauthorized`, `forbidden` or a proxy's refusal.

## A second reading

**The changed checks are as strict.** Each test that now takes a new key still demands the same refusal, and others demand that the old key stays refused.
The clients' tests lost doubt only after codes that are now stored, and gained it after the two that are not. Both clients' loops were read against that list.

**Refusals did not outlive the database,** and any API key could add rows without end. See [open-5b](bugs/open-5b.md).

**A run on the real programs,** with two replicas on PostgreSQL, behind proxies that held a quarter of the requests and lost the answers to another quarter:

| Step | Result |
| --- | --- |
| 200 payments from the SDK, a third over the limit, while a replica was killed | 133 accepted and 67 refused |
| Two runs of one payroll, confirmed after the limit had run short | Both ended with 3, the limit held, and both results were true |
| 104,000 more refused keys | 6.7 s. The API key's refusals stopped at 100,000, and the other 4,112 got 429. They were sealed in 100 links within 16 s, and took 26 MB |
| A recovery on an empty database | 31 s, as long as with no refusals. All 100,000 came back |
| With the limit raised, the 119 held requests were let go, and all 200 sent again | Every balance was as its caller had been told. Two more runs paid the payroll's other rows once |
