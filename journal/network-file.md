# Routes in every service

**The problem.** A second destination was a second bridge, with 10 more keys, 11 configs and 10 processes. About 1,500 lines of the product named a ledger or assumed a pair.

## Where routes live

| Option | Verdict |
| --- | --- |
| Replace `Side` by a ledger's number | Every array of two changes, and the cores would mix routes that must fail apart. The lab had [the same choice](lab-routes.md) |
| Put the route's name in its deployment file | Old files have none, and nothing would say which route old URLs and IDs mean |
| **A file that lists deployment files by name** (chosen) | An old file is a network of one, and the first route inherits every old URL, ID and folder. Each service runs its old core once for each route |

No option but the last was built. The word *route* had three meanings in the code. One direction of a route became a `Leg`, a gateway's ways to pay became queues, and a payroll's became channels.

## Configs

A config opts in by a table `[route.NAME]` with the keys of `[brindle]`. A list of tables would have had no place for defaults, and a table for each ledger at the top would collide with `[key]` and `[ops]`.
TOML's decoder gives a map's new values no defaults, so the file is read once for its names, and then over a map that has the defaults.

A route's URLs are the old ones under `/routes/NAME`. A reader of one route then needs only another base URL.

## Readiness

If `/readyz` needed every route, one halted ledger would take all replicas out of a load balancer, and so stop the healthy routes. If it meant the first route, that one would be special. So it answers 200 while any route is ready, and `/readyz/NAME` is by route.

## What stays shared

A panic stops every route of a process. Recovering from one was not tried, since a core that has panicked may hold locks or half-changed state. An operator can give a route its own process.
