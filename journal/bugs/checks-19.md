Status: fixed
Test: make check-promises STORIES="theft blackout"

# Three excuses of the outside judge were wider than the manual

**Found by** a second reading of [check-17](check-17.md) and of the check of health. None hid a fault in the 13 records that were judged again.

| Excuse | Was | Is |
| --- | --- | --- |
| A replica takes a forgery for lag | Without a limit, while nobody pauses | Until the source has a block from 90 s after the replica can have seen the delivery |
| It doubts a sound lane | From the moment of a forgery | From 5 s later, since its other ledger is held back that long. In `theft` and `debts`, every such 503, of whatever lane, came after 7.4 to 9.0 s |
| A half-spent burst cap explains a wait | In any lane | In a lane that has moved or lacked room within a minute |

Each has a new planted lie, which the old judge misses and the new one notices.
The third also accepts more: `stalled` is now true of a lane that stands still while others spend the cap, as the API says. A second reading found that this is the rule of docs/api.md, and that the other two only narrow.

**"Of any lane" breaks no promise.** That 503 is never false, and lasts only while the replica holds a forged block back, for at most 8 s. It is a limit.
