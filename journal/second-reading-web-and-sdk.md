# An independent test of the web app, the SDK's nodes and the check of recipients

It ran on a light network with one-second blocks, an API replica and a gateway, on a busy machine. It found [known-4t](bugs/known-4t.md) and [known-4u](bugs/known-4u.md).

| Tried | Seen |
| --- | --- |
| Chromium, 32 runs of a payment that was interrupted and then sent again: reload, edit and reload, Back and Forward, two swaps, a copy of the tab's history entry, the link in a new tab. Burns with and without gas, and sponsored deposits | No second transfer. The form found the first, or asked about an equal payment |
| Three nodes over HTTP with unlike fields, estimates and errors. One was down, silent, 20 blocks late, rate limited, or gave zeros, nulls, junk or huge numbers | No wrong balance and no second payment. With an honest node that was late too, known-4t |
| Recipients that loop, revert, write, echo, return 64 KB, answer everything or answer nothing | All were paid. One that answers only once gas is low was refused, since the first call has the most gas. That harms only its owner |
| 260 recipients that burn gas, beside 20 keys, at the gateway | The keys were paid in 12.1 s, and in 11.8 s beside 260 keys. Instant: 3.1 and 3.0 s. One run each |
| A client with one transport, while its own address spent `node_rate` on hashes and on quotes | 20 of 20 payments were sent within 2 s, each time |
| A WebSocket that closes, goes mute or is refused, with handshakes that hang | Answers came back within 6.1 s of the node's return, with a timeout of 2 s |
| The first program of 47ddc915's SDK manual, and its sponsored, batched and gateway examples | They work |

## Changed tests

| Change | As strict? |
| --- | --- |
| `upheaval` asks all readers about a held transaction | Yes. The judge, the faults and the payments are the same, and there are more answers to check. The story was read, and not played again |
| A payment may take 17 requests and not 15, a batch of 500 five more and not three, an instant check of 1,000 eleven and not ten | Looser, by what the check of recipients adds: one request to a ledger for each 256. The manuals say 17 |
| `old payment` declares `oneNode` | Yes. It keeps its assertions, and adds the undeclared case |
| `dead ends` no longer has a client with neither the destination nor an API pay | Yes. That client is now refused by design, and other bridges' contracts are added |
| The swap keeps the recipient | Yes. The old assertion was the bug |
| `limit_exceeded` after a proxy's 404 is final | Yes. `forbidden` took over the case of a refusal that is not stored |
| The new scene `retry of an old payment` | No. It changed the wallet after the SDK had bound its function, so the block never looked old. It now changes the wallet first |
