# A second reading of the fixes since 0.4.0

Three readers who had written none of it read the changed tests at 386fdea1 and 52d1d4ea, and attacked the fixes with the real programs. Each had about 25 minutes.

## Finds

| Find | Now |
| --- | --- |
| A row that another account had paid on a further route with 0.4.0 was paid again on the first. Its test had been deleted | Fixed, and the test is back |
| `cancel` of another route's references stopped after 150 | Fixed |
| A damaged page of a PostgreSQL index passed for whole ([gateway-alarms](gateway-alarms.md)) | Fixed |
| Commits were acknowledged before PostgreSQL waited for a new standby, and a replica that lacked `one_disk` migrated and then took nothing ([known-103](bugs/known-103.md)) | Fixed, but for the rest that the entry names |
| A transaction that a node had lost was kept for good ([dash-4](bugs/dash-4.md)) | Fixed |
| A crowded block kept a filler from starting ([wild-2](bugs/wild-2.md)) | Fixed |
| A revoked key's limit on gas held for its successor ([known-107](bugs/known-107.md)) | Fixed |
| Two more ways past the search for a dropped batch's fills ([refill-speed-3](bugs/refill-speed-3.md)) | Open, with tests |
| second-1 to second-5 | Open, [without tests](untested-reports.md) |

Those fixes have had no second reading. The one for dash-4 raised its test's bound on the tip from 26 to 42 gwei, and added a count of the replacements.

## Checks that became weaker

| Check | What it lost |
| --- | --- |
| `TestARouteThatCannotSendIsNotReady` | Only `/readyz/ROUTE` must fail. That is the new behaviour |
| The store's two races of one text on two routes, and the clients' tests of a text that is pending on another route | They went with [the rule that replaced them](a-reference-has-one-route.md). No race is left, and second-2 lies in that gap |
| `TestAPlanRefusesATextThatTheSendersOtherAccountHasPaid` | Burns ([two-routes-1c](bugs/two-routes-1c.md)) |
| The managed webhooks' test | It is stricter about lost events, but checks pruning only without `Retry-After` |
| The intake's refusals | A forged order's refusal is now stored, so it is no longer checked that nothing is |
| The admin's flood | It runs under Amsterdam alone, which is the dearer fork |
| The gateway's simulation | It excuses an unrepaid fill on the gateway's word, and not the ledger's, and rounds fast payments to whole ones. **Both should be mended** |

The other changed tests that they read are as strict or stricter. Nobody has read the deletion of `sending/chain_elsewhere_test.go`, the changed tests of the contracts, or the patches in `wip/contracts`.

## The bugs' own scripts

Some were run in changed copies.

| Change | Verdict |
| --- | --- |
| `one_disk = true` for a rig with one PostgreSQL server | As strict |
| References with their route's name, in the load under faults, the upgrades and purse-24 | As strict |
| The same for known-102 | Right for new references. It drops the number that 0.4.0 paid, which still pays twice |
| wild-7 | As strict |
| dash-1, with the new least lifetime | It no longer checks that the first, shorter one goes unfilled |
