Status: open
Test: go test ./internal/services/gateway/recovery -run TestASnapshotIsNoticedThoughNoLinkFollowedItsLastAcceptance

# A restored snapshot that lacks only the last seconds is not noticed

**Found by** an independent reading of the fix of [ops-4](ops-4.md).

**How it shows.** A disk's snapshot, a base backup or a standby lacks payments that were acknowledged, and that no link on Brindle has followed. That is normally the last 2 to 3 s.
The gateway then runs on without them. They are unpaid, and their IDs name no other payment. A reorg that drops the link for good, or nodes that show no new block for 40 s, would hide a cancellation too.

**Why it is open.** Two fixes are left to try: each acknowledgement waits for its link, and a link counts only once it is final. Both cost latency.

**Until then.** Use a synchronous standby, and run `gateway recover` after every restore.
