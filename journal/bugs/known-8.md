Status: fixed
Test: go test ./internal/chain/ethrpc -run 'TinyValues|CannotRedirect'

# One node can exhaust a service's memory, or redirect its requests

**Found by** a reading of go-ethereum's client.

**How it showed.** A mock node sent 2 MiB of `[0,0,…]`. The client allocated 980 times that for a WebSocket message, 375 times for a list of logs, and 50 times for the data of an error. A 307 sent a request on to another server.

**Cause.** The limit of 64 MiB was on bytes, and not on what they decode to. go-ethereum's client is also a server, which starts a goroutine for each message that it did not ask for, and it cannot be shown a WebSocket's messages first.

**Fix.** `ethrpc` makes its JSON-RPC requests itself, on `net/http` and `gorilla/websocket`. It drops what nobody waits for, refuses a result with more values than its length allows and an error of over 1 MiB, and decodes logs one at a time. Only two of a node's HTTP replies are read past 4 MiB at once. It follows no redirect. A WebSocket that is opened again now has its chain ID checked again.

**Cost.** In three alternating runs of `BenchmarkLogs` on a crowded machine, the median for 2,000 logs went from 75 to 65 ms over HTTP, and from 64 to 62 ms over a WebSocket. For two logs it went from 0.39 to 0.35 ms, and from 0.19 to 0.24 ms.

**What is left.** A true reply may have 64 MiB, so a node can still make a program hold a few hundred MiB.
