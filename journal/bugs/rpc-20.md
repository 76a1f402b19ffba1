Status: withdrawn
Test: go test ./internal/services/coordinator -count 1 -run '^TestOneGoodNodeAndOneLiarDelayOnlyMintsAndOnlyMeanwhile$'

# With one good node and one liar, mints fall behind peak

**How it shows.** A coordinator lists two nodes of a ledger, or three of which one is down, and one lies. The two lead in turns of 13 s ([rpc-4](rpc-4.md)). In a model of those turns with the default limits,
mints waited 50 s after three minutes, and the wait grew. Releases waited 24 s. The test models the turns, which `TestOneGoodNodeAndOneLiarAreBelievedInTurns` shows.

**Cause.** Peak needs 61% of the Minter's blocks, and the good node leads in half.

**Why the claim is withdrawn.** Take two nodes that each serve a whole, consistent ledger, with the coordinator's batches delivered on it. In one world the first is true, and in another the second is.
The coordinator gets the same bytes in both, so it does the same in both. Its key has one sequence of nonces, so at any moment its batches follow one of the two ledgers, and one ledger gets at most half of the time.
In the world where that one is true, mints get at most 50% of the Minter's blocks and need 61%. So no rule for choosing a node keeps P5 at peak against one liar of two.
That takes something other than the nodes' word: a third node, a key for each node, or a check of the ledger's consensus. The first two are a matter of configuration.

**What was tried.** A longer turn for the node under which the coordinator's batches succeed. It was played in the model of the turns, and not built. Against a liar that reports no success, turns of 26 s and 13 s
cure it: mints waited 22 s. But a receipt is as easy to invent as a nonce. With 26 s for both, mints waited 63 s, and releases 37 s, which now keep P5. With 39 s for both they waited 77 s and 50 s.
Turns of 5 s for both left mints at 47 s. Asking the other node to confirm a delivery cannot help, since the liar need never confirm one.
Nor can the good node's turn leave batches queued for the liar's, since the Minter takes one delivery a block. In the model, no batch was left to use: with 8,000 or 20,000 entries allowed in flight,
and with the mempool kept or emptied at each turn, mints waited the same 50 s after three minutes, and 90 s after six.

**What the product says now.** P5 needs a coordinator whose listed nodes are mostly honest. With one liar against one good node, releases stay on time, mints are late at peak, the log says at each turn that a node may be lying,
and the backlog clears by itself once the liar is gone. The test checks the first and the last. List three nodes, or run a coordinator for each node, with its own key.

**Tried against it.** A further reading ran the test, in which mints waited 50 s, and read the argument above, in which it found no gap. It built nothing.
Another, by reading alone, considered the signers' `head_hash` as a third voice. It would expose a liar that invents blocks, but not one that misstates the state of true blocks, which is the case of rpc-4.
