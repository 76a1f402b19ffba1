Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestANodeThatHangsCostsLittleAsAReorgLands$'

# Beside a node that hangs, a question that is asked as a reorg lands takes 4 s

**How it shows.** A command lists three nodes, of which one hangs. In the outside check's story `partitions`, a status and a quote that were asked within 0.4 s of a reorg
took 4.2 s each, on a quiet machine. Both answers were true.

**Cause.** For a moment the two good nodes name heads on different branches. `Quorum.head` then waits 4 s for the third to decide between them, and only the next attempt asks the two again.

**Fix.** The two that have answered are asked again while the third is awaited, and the wait ends once they agree. A shorter wait would have failed a reader whose third node
is only slow while another lies.
