# A hook can hold a payment, so the gateway stops guessing

## The problem

A screening hook that needs long for one payment, for example to ask a vendor, could only hang or ask to be polled. A request that hangs takes its whole list with it. So the gateway searched for the good payments among those that hang:
it started up to 200 lone requests a second, told a swamped hook from bad payments by asking again about one that was allowed, and adapted its patience to the hook's speed. That took 245 lines, and screening had 16 bugs.
[dock-1c](bugs/dock-1c.md) showed that two of its promises conflict. Finding 4 good payments among 600 that hang within 20 s takes 600 requests, and a small hook that comes back cannot take those.

## The design

A hook answers `hold` at once, and the company posts its decision when it has one. It then has no reason to hang, and a failing request means a fault in the hook.

The payments of a failed request are retried in lists a quarter as long, four lists at a time, shortest first. Each round in which every request is answered doubles the lists again. Their decisions are stored like posted ones.

| Option | Why, or why not |
| --- | --- |
| Only posted decisions, with no hook | It deletes the most. Every payment would then need a second request and a second commit, and existing hooks an adapter |
| Retry whole lists | One payment that makes the hook fail would keep hundreds waiting for ever |
| Halves | The newest of 200 payments, of which the rest hang, needs nine timeouts. Its test allows 30 s, and failed |
| Quarters | Chosen. That payment needs five |
| Store every `allow` | It would add a commit to every payment's way. Only a decision that ends a wait is stored |

## Payments that hang

With lists alone, four good payments among 600 that hang took over 20 minutes, where 47ddc915 took 20 s. [queue-2](bugs/queue-2.md) brought that search back in one loop, which widens only while the hook shows that it has room.
