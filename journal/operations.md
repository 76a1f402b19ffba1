# Setting up without the lab

**Problem.** Until now the lab made every key, wrote the contracts into a genesis block, and gave each service a node
that never refused a request. A real operator has none of that, and no reason to trust whoever deployed.

## Deploying with nothing to remember

Each contract must be told the other's address, and a deployment can die half-way.

| Option | Verdict |
| --- | --- |
| A journal of nonces and transactions on the deployer's disk | One more thing to lose, and a reorg makes it wrong |
| CREATE2 | The address depends on the constructor's arguments, which hold the other address. It would need a factory, or an initialiser |
| **A fresh key's first transaction on each chain** | Both addresses are known beforehand, and nonce 0 can be used once. A second run reads the rest from the chains |

The price is that a key which has sent anything else is spent. Only the last option was built. The anvil test undoes the
Vault by a reorg, kills the deployer, and runs it twice more: one transaction on each chain. Creation took 5,652,755 gas
for the Vault and 6,230,177 for the Minter.

## Is that our contract?

Deployed code differs from the compiler's wherever an immutable is used. The usual answer is to mask those bytes. But
each use is a copy of its own, so a masked comparison passes a contract whose `timelock()` says three days and whose
`schedule` waits a second. The doctor runs our constructor in an EVM of its own, at the real address, and compares
every byte. The test alters the first and the last copy of the timelock in turn, and each is caught.

Equal code is still not enough: another constructor can leave the same code, and a hidden signer in storage. So the
doctor also finds the creating transaction, and compares that.

## A provider that limits and fails

The test's provider speaks HTTP only, refuses ranges of over 5 blocks, allows each key 25 requests a second, and fails
4% of the rest in three ways. Ranges were already handled, by halving. The first run died in `trestle deploy`, on one lost
reply. Services retry a whole step, and commands did not retry at all.

The retry went into `chain`, around a whole round of nodes and not around one node, so that a second node is still asked
at once. It covers only what passes: a node that refuses connections fails as fast as before. A send whose reply was
lost can come back as "nonce too low", so that now looks for the receipt. Nothing else had to change. In the first run that passed, the two
providers answered 16,661 requests, and refused or dropped 1,725. It took 153 s, against 113 s on direct WebSockets.

**The cost:** a node that answers 5xx to everything now holds a caller for 3 to 6 s, where it failed at once. In the
monitor that can put off the pause on the *other* ledger by as long. A silent node could already hold it for 15 s.

## Signing in hardware

PKCS#11 needs cgo, and `make build` must need Go alone. So it is behind the `cgo` build tag, and a release has both
kinds. A token returns r and s with no v, and either s. Finding v takes a recovery, which verifies each signature for free.
A service that restarts on a wrong PIN would lock its token in seconds: hence exit code 4, and one try only.
