Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestASpareNodeThatIsDownFailsNoSlowRequest$'

# A spare node that was down made every slow request fail

**How it showed.** A query that took a sound node 2.5 s succeeded while that was the only node, and failed every time once a
second URL was listed whose node was down.

**Cause.** As soon as one node had failed, a hedged request took any other that was still working for silent.

**Fix.** It gives up early only if a node has answered that the thing does not exist, if the remaining nodes are known to be down,
or if a node has refused the request and the remaining ones have lately let one down.

**Test.** With the old rule, the test failed with the dead node's "connection refused".

**Cost.** In a command, a request that one node refuses can wait 15 s, once, for another that is frozen.

**Tried against it.** The dead node listed first, and nodes that are not watched.
A second reading found that a slow, sound node was still given up if it had been benched for a refused transaction while another
refused the request. Only a node that was too slow is now given up (`TestOneBadNodeThatRefusesFailsNoSlowRequestToABenchedOne`,
which failed before).
