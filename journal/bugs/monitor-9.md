Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestResumeThatReturnsAfterAReorgAcceptsNothingThatTheReorgAdded$'

# A resume that came back from the mempool accepted a theft that the admin had never seen

**How it showed.** A reorg replaced a pause and its resume with a forged release, or a drain. The monitor found the theft. The next
block included the admin's old transactions again, the resume closed the finding, and the Vault ran on.

**Cause.** A resume counted as moved only if the new branch already had it. Otherwise the monitor forgot it, and took it for a new
answer when it returned.

**Fix.** The monitor remembers the highest pause ID whose resume a reorg has removed. A resume of that ID or a lower one closes no
finding, and accepts no more than the resume before it did.

**Test.** The four cases with a theft failed before the change. Without a theft, the bridge keeps running.

**Cost.** `memory.json` has a new field. After such a reorg, the admin may have to resume once more for each pause ID that it removed, because a
new resume of such an ID looks like the old one.

**Tried against it.** A restart between the reorg and the resume's return. A monitor that never saw the first branch still cannot
tell, as in [recovery-3](recovery-3.md).
A second reading ran 60 random histories of pauses, resumes and gifts that reorgs removed, and that returned or did not, with restarts and
wiped disks. No honest bridge was paused, a later theft always was, and the admin's resume held by the fifth try.
