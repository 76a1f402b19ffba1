# Auditing and repairing a bridge of any age

## The problem
The audit read every log since the deployment into memory, and the repair was planned from the same record. A review
extrapolated 40 GB and an hour for one day of peak. `admin repair` and `admin resume` both depend on it, so an old bridge
could not have recovered from a theft. It also read blocks whole, so one block of 72,000 deposits stopped it for good.

## What the state already proves
A cursor's hash covers every entry consumed since the last repair. If it equals the source's hash at the same count, those
deliveries were the source's entries, in order and once, and nobody needs to read them. The logs matter only after the
point where the two hashes part, and there they must all be read anyway, to be matched by content.

## The options
None of the first three was built, so they have no figures.

| Option | Why not |
| --- | --- |
| Judge the state alone: true cursors, consistent values, enough backing | It accepts a wrong repair that voids a due transfer and raises the cursor's value to match. `TestAPlanUndoesAWrongRepair` has that case. |
| Keep the matcher, and load every entry from the last repair's cursor on | The window holds the whole backlog. To check the last repair, it would also hold all the traffic since. |
| Bisect for the point of divergence | Each probe is a search for an old entry, on both ledgers. Walking back from the cursor reads little more than the strays, which are needed anyway. |
| **Keep the rules, and hold sets of entry numbers as spans** | Chosen. |

What is due, what a repair covers and what was delivered in order are each a list of spans, and a billion regular deliveries
are one span. Entries are looked up only where a rule needs their content: the strays, the due entries that a stray might
equal, and a few near an unbacked delivery to explain it. The value of a span is the difference of two tallies. The rules
of [repair](repair.md) are unchanged.

## Which incidents are matched again
All of them. At first the default audit took a repair on trust once another had followed it, and the measurements below are of that version. But both may have been made by hand
([recovery-72](bugs/recovery-72.md), [recovery-74](bugs/recovery-74.md)).

Checking a repair for ever has a trap. A `LaneReader` searches back from the present, so the same incident took 98
requests after 100,000 more blocks, and 146 after 200,000. The audit now finds the block from the time of the lane's last
delivery before the repair, and takes 38 requests at both ages.

## What the replay had given for free
The old audit added up every log, so a missing one showed. No hash covers `Skipped`, `Parked`, `Voided` or `DebtPaid`, and
without one of those a plan would leave a forged refund due, or void a debt that is gone. The default audit therefore takes
voids from the marks, confirms each unbacked credit in the token's logs, and confirms each forged debt with `owed`.
`TestAMissingLogNeverGivesAWrongVerdict` hides every log in turn, and fails if either confirmation is removed.

Two gaps remained: a block whose token logs were too large to read, and a hidden `DebtPaid` that a true debt followed. Both
confirmations have since been replaced by [changes to the contracts](next-cliff.md), which close those gaps.

## Measurements
`TRESTLE_SCALE=full go test ./internal/tools/audit -run Scale -v`, with nodes 50 ms away that keep 128 states and allow 2,000
blocks, 10,000 logs and 10 MiB a query. Times count round trips only, not the transfer of the bytes.

| Case | Time | Requests | Logs |
| --- | --- | --- | --- |
| A year old, a billion transfers each way, all six lanes in flight | 1.25 s | 25 | 76 KB |
| The same after a theft, which is also the cost of its plan | 1.5 s | 36 | 88 KB |
| The same after the repair | 1.9 s | 41 | 95 KB |
| 72,000 deposits in one block, 1,000 of them delivered | 0.7 s | 14 | 78 KB |
| The same, and a delivery with an altered deadline | 0.9 s | 18 | 5 MB |
| The same, and an invented delivery | 1.9 s | 38 | 85 MB |
| The full replay of that | 4.1 s | 82 | 5 MB a reply |
| After 3 incidents, and after 13 | 1.95 s, 4 s | 47, 129 | 206 KB, 286 KB |

Between pages, the replay held 1.8 MB at 10,000 transfers and 1.9 MB at 50,000.

An invented delivery makes the planner read its lane's whole backlog. `Queued` is indexed by sender, so a filter could skip
most of those bytes. It is not used, because a filtered reply cannot be checked against the running hash, and an equal
entry that a node left out would be paid twice.

## A wrong explanation
Comparing the two audits in the random histories (seeds 14 and 17) showed the default one saying that a forged refund from
an older incident "was settled by another delivery". It cannot know what became of such a refund, and now does not name it.
In 25 of 1,500 histories the two then named different equal entries, because they named the oldest. Both now name the newest,
and all 1,500 pass.
