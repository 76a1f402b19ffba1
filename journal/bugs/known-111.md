Status: open
Test: go test ./ops -run TestTheGatewaysEtcdAsksForCertificates

# The gateway's Compose file runs etcd with no password and no TLS

**Found by** the review of 0.4.0, by reading.

**How it shows.** Any host on the private network can change what Patroni reads, and so control the database, which can spend the treasury.
Separately, only a comment keeps an operator from using `etcd3` with Patroni 3.0.2, which can lose payments, and releases are not signed.

**The fix to try,** which has not been attempted yet. `trestle init gateway` writes an authority and certificates for etcd's clients and peers. They must name the three machines,
which `init` is not told today.
