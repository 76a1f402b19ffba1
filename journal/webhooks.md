# One sender for all webhooks

## The problem

At 9d57691 a body grew to 401 kB, so a receiver with Express's default limit got nothing. Limiting bodies to 64 KiB cured that, and made
the next fault worse. The API sent one request at a time, so a receiver that takes 500 ms got about 140 events a second, and peak makes 1,800.
The API also read its index again for each attempt, and took the request's ID from the body. A transfer's confirmations are in the body, so
the ID changed with every block. The gateway had a second sender, whose IDs changed when another replica took over.

## What was chosen

A service supplies a **round** of events and records it before anything is sent. `internal/plumbing/webhook` packs the round into requests, which
depend only on the round. The gateway's events never change, so it records only their count. The API stores their text, compressed, beside its position.

Only the chosen design was built. The others were set aside by arithmetic, or for the reason given.

| For speed | |
| --- | --- |
| One request at a time, with larger bodies | Peak at 500 ms needs about 900 kB a request. The specification advises 20 kB, and Express refuses 100 kB |
| A lane of requests for each share of the transfers, as the gateway had | The API's lists of hashes void earlier events, so they need an order across all lanes |
| **One transfer's events share a request, and a list waits for all before it** | Chosen. 20 kB holds 19 events, so peak needs 94 requests a second, or 47 open on average |

The gateway's default of 256 connections is far above 47, because each Ashgrove block makes about 10,000 events at once. So that 256 requests do not time out at a receiver
that works through them in turn, the sender starts with one, and widens only while answers take under 5 s.

This breaks the old promise that all events arrive in order. No design keeps that promise, the size and the speed together. So the API's default is `connections = 1`: see [the review](webhooks-and-statement-review.md).

| For stable IDs | |
| --- | --- |
| Hash the events' IDs, and read the body again for each attempt | A transfer's JSON grows as it moves on, so a full request would outgrow its limit and be split. A list of hashes also gets longer with each block |
| Hash the stored body alone | A list that is sent again on purpose, or an event whose block came back after a reorg, would repeat an old ID. A receiver that skips known IDs would drop it |
| **Hash the stored body with a random salt for each round** | Chosen |

A stored body can become false while the receiver is down. Before each attempt the API therefore compares a fingerprint of the ledger's facts with the one
stored, and drops the round after a reorg. A list of 512 hashes was 35 kB, so a list now has at most 256.

## Measured

`gateway-sqlite.toml` was cut to 120 s, 200,000 users and three confirmations on Ashgrove, with all signers up, and played on a light network on ten cores. One more API replica and one more gateway replica
each posted to a Node receiver that waited 500 ms, with 256 connections. It was run once.

| | Events | Requests | Largest body | Worst lag, sampled each second | CPU of the whole replica |
| --- | --- | --- | --- | --- | --- |
| API | 216,868 | 11,189 | 19,999 bytes | 3.8 s | 27 s |
| Gateway | 218,739 | 11,407 | 20,000 bytes | 2.5 s | 21 s |

The receivers heard the `final` of all 72,280 transfers and the end of all 72,305 payments, and no payment's events were out of order. Both senders reached 256 open requests.

One guess was wrong: the gateway was expected to make up to five events for a payment, and made three. The test of the sender keeps the higher rate.
