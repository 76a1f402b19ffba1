Status: open
Test: go test ./internal/services/gateway/store -run TestAnOlderVersionOfAStatementsRowIsNoticed

# A disk that drops one synced write, and keeps later ones, can make the gateway show older figures

This is what [warder-5](warder-5.md) leaves. A row that is changed in place comes back in its older version, with a right checksum. The test does that to a batch's entries, and the statement then lacks the payment.
By reading, the same can show a payment at an earlier status, or forget some of a day's spending. No payment is made twice, since a key and a departure from the queue are checked, and a batch keeps its references.

It can be fixed as the departures were: each such row would count its versions, and each reader would ask [the index](../gateway-index.md) for a later one. That costs every read of a payment another round trip, and was not built.
A file system that keeps a tree of checksums, such as ZFS, returns no older version.
