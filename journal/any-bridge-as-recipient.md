# Recognizing any bridge's contracts as recipients

**Problem.** A burn to another bridge's Vault strands the dollars ([user-1](bugs/user-1.md)). No list can name bridges that others deploy. The check must ask no node while the gateway accepts a payment,
and must stay bounded at 3,000 payments a second, whose recipients strangers may choose.

| Option | Why not |
| --- | --- |
| A registry, or a marker function in new contracts | The bridges that exist have neither, and their permanent contracts are never replaced |
| A command that gives stranded dollars back | It needs the other bridge's admin and new ends, and does nothing for its Escrow, Inbox or token |
| Compare code hashes | Each deployment's immutables are in its code |
| Fetch each contract's code, and look for selectors | One request of up to 24 KB for each recipient that is a contract, and an exchange has one for each customer |
| Ask each recipient through `Bundle` | It gives a call 50,000 gas for each byte of input, so a few recipients that burn gas would fail the request for all |

None of those was built. **Chosen:** one simulated creation of 156 bytes (`internal/chain/bridge/recognize.go`). It passes over addresses with under 256 bytes of code. It calls ten views on the others, one for each kind of contract,
with 40,000 gas for all of them. It first calls a selector that no contract has, so one that answers everything is not taken for a bridge's. Every release since version 1 has those views, and a test holds new contracts to them.

`go test ./internal/chain/bridge -bench Recognizing` gives the node's work for 3,000 different recipients, in 12 requests. These are from an in-memory ledger, on a busy 32-core machine:

| The recipients are | Time |
| --- | --- |
| keys | 8 ms |
| contracts that answer every call | 36 ms |
| contracts that burn all gas at once | 46 ms |
| contracts that refuse each view | 103 ms |

A contract that computes until its gas is gone costs more, up to 12 million gas for a request.

**Cost.** One more request to each ledger for every 256 recipients, beside the other reads, so no more round trips. A payment's bound rose from 15 requests to 17.
Merging the program into `Bundle` would have saved one of the two, and made two programs in assembly into one larger. The SDK reads by viem's multicall, so it would have saved nothing there.

**Both ledgers are asked,** because the likely mistake is to paste a Vault's address as the recipient of a deposit. That address has no code on Brindle.

**A false match** needs a stranger's contract that has one of those ten views, or that refuses the first call and answers a later one. It is refused, and nothing is lost.
