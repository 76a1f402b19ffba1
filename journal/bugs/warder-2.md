Status: fixed
Test: go test ./cmd/trestle -run UnlessItAsksForOneDisk

# The Patroni file of `trestle init gateway` could lose acknowledged payments on Debian 12

**Found by** [the lab's first run on Patroni](../lab-routes.md#patroni), which lost seven payments after a healed partition. The lab changed its own settings, but the file that users get kept `etcd3`, and named Debian 12's paths.

**Cause.** Through etcd's version 3, Patroni before 3.0.3 renews the leader's key without comparing it. A primary that was cut off takes the lead back. Debian 12 has 3.0.2.

**Fix.** The file uses etcd's version 2, as the lab's tests do. An etcd that lacks it makes Patroni fail at once, and loses nothing. The file and the runbook say when `etcd3` is safe.

**Test.** It checks the file. The loss itself was not played again.
