# Three independent tests of 0.4.0

Three testers each had about 45 minutes, the promises and the known bugs, and their own networks on a crowded machine. They found 17 new bugs. None lost an acknowledged payment or paid a recipient twice.

| Part | Finds | What held |
| --- | --- | --- |
| The core | [forged-lot](bugs/forged-lot.md), [a filler under a stalled tag](bugs/dash-3.md), [parcel-after-reorg](bugs/parcel-after-reorg.md), [onward-fee-limit](bugs/onward-fee-limit.md) | Moves with parcels waiting, a theft and its repair beside fills, and 13,101 balances through 106 faults |
| The clients | [standstill-1](bugs/standstill-1.md) and [-2](bugs/standstill-2.md), [payroll-limits-1](bugs/payroll-limits-1.md), [wait-pruned-1](bugs/wait-pruned-1.md), [kiosk-5](bugs/kiosk-5.md), [kiosk-6](bugs/kiosk-6.md), [kiosk-7](bugs/kiosk-7.md) | 6,000 connections with an exact daily limit, and contract accounts on two routes |
| The operator's tools | [crank-1](bugs/crank-1.md), [-2](bugs/crank-2.md), [crank-3](untested-reports.md), [-4](bugs/crank-4.md), [-5](bugs/crank-5.md) and [-6](bugs/crank-6.md) | Upgrades of 150,000 payments with kills, 162 backups beside a gateway that kept dying, and retiring a route under load |

One of them recorded 6,210 orders through 137 faults and 148 reorgs, and checked the record against each promise. Besides those finds, it broke on bugs that were known:
[brink-1](bugs/brink-1.md) struck with only three replicas after 15 minutes, four payments were in doubt after shallow reorgs, and 14 orders were in no statement. The loss of a lone primary, the Go client and upgrades were not decided by it.

## Not tried

Midnight, a real power cut, a real Safe, spent daily caps or too deep a reorg beside fills and parcels, a finality tag on the destination, and a large index of the API through an upgrade.

## Leads

- `admin resume` names none of the routes that stay paused after `admin pause`.
- Two `accounts limit` commands at once can lose one change. The field `row` is ignored when a key is repeated.
- `[sponsor_key]` covers only the first route, and `[public_orders]` all of them.
- Keys that 0.2.0 pruned are checked on the first route alone. A gateway that began with a later route's own file can never add the first.
- With 6,000 connections and no fault, 90 cancellations got a 503 that blames the database or the nodes.
- A filler stays ready while the base fee is above its `max_fee_gwei`.
