Status: open
Test: go test ./internal/monitor -count 1 -run '^TestEarlyDeliveriesInTheMonitorsAbsenceArePausedWhereSignersDoNotWait$'

# Where signers do not wait, a true transfer that was delivered early in the monitor's absence only raises an alert

**How it showed.** Three keys deliver true transfers before they are final while the monitor is down. On its return it raises `suspicious`, and does
not pause. This is what [monitor-5](bug-monitor-5.md) left: every release, a mint if either ledger has a tag, and a mint if Brindle has one confirmation
in every lane, or had before its last change. 7c56a28 paused the mint on such a Brindle, and no release. Money is lost only if a reorg then drops the transfer.

**Cause.** Signers do not wait for the destination there. So an honest delivery in a backdated block leaves the same history ([A6](bug-A6.md)), and
no rule of the monitor alone can tell the two apart. An allowed reorg also moves an honest release further back than any burn waits.

**Fix.** None. Signers would have to wait for a settled block of the destination in these cases too. For a release that is 84 s of Ashgrove, which breaks P5,
and under Brindle's tag it is the tag's whole delay. For a Brindle with one confirmation we tried it. The early mint was then paused, but a signer beside an
idle Brindle abstained, and the three tests of signing beside such a ledger failed. That is a fix left to finish: signers would have to say `signing` while nothing waits,
and each deposit would wait for a coordinator's empty transaction. Under Ashgrove's tag alone it has not been tried.

**Test.** A release, and a mint on a Brindle with a tag and on one with one confirmation. Each requires the alert, and expects that nothing is paused.

**Cost.** None.
