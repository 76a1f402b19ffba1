# Testing with parts that we did not write

The stand-in dollar, the lab's ledgers and a single key as the admin all behave as their author expects. A review ran the
bridge with Circle's USDC, a Safe and geth, and found that it stalled under Amsterdam's gas prices. `make test-real` now
repeats that run on every change.

## Where the parts come from

| Option | Verdict |
| --- | --- |
| Fork a public chain | It needs a network and an API key, and cannot choose the fork |
| Copy the sources in and compile them | It needs two more compilers, and puts LGPL code in the repository |
| Read the compiled artifacts of npm packages | Chosen. The lock file pins them, and they add 53 packages that only tests read |

The USDC package is Offchain Labs' publication of Circle's `stablecoin-evm`. It has not been compared with the code on Ethereum, and may differ:
a review that compiled Circle's source itself measured 12,977 gas more for a deposit than with the stand-in, and this
package costs 12,786 more.

## What they showed

- **The default payout checkpoint did not fit.** 400 debts to new creditors took 14,900,000 gas with the stand-in. With USDC's proxy
  they ran out of Osaka's 16,777,216. Refunds hide part of that cost, so a receipt understates what a transaction needs.
  380 fitted, and the default is 360, which leaves some slack.
- **`geth --dev` is not Amsterdam.** It has Amsterdam's prices for storage, without the price of code or the rule that lets
  a transaction exceed 16,777,216 gas to pay for new state. The test sets each fork in the genesis. Our in-memory EVM had
  the opposite fault, and charged nothing for new state: the first table showed a new holder as cheaper than an existing one.
- **Under Amsterdam the contracts could not be deployed through a default node.** Creating the Vault costs about 55,000,000 gas and the
  Minter 58,000,000, and geth simulates at most 50,000,000.
- **490 mints to new holders cost 58,800,000 gas under Amsterdam,** which is also more than geth simulates. So `trestle deploy`
  chooses the checkpoint size from what it measures on the chain, and the coordinator sends a checkpoint that it cannot
  estimate with more gas after each revert. The test starts the fork under a running bridge to show that.
- The payout gas of 200,000 covers a new holder under Amsterdam, and USDC accepted the signatures of a Safe and of an EIP-7702 account.

## Deploying under Amsterdam

| Option | Verdict |
| --- | --- |
| Tell the deployer to raise `--rpc.gascap` | A hosted node does not let them |
| Create each contract in several transactions | The addresses, and recovery after a crash, rest on there being exactly one |
| Send with the block's whole gas limit | It needs an empty block, and geth's fee cap then allows under 7 gwei |
| Bound the gas from the price of stored code | Chosen |

geth's error says when only the storing of the code ran out of gas, which shows that the constructor accepted the plan.
`deploy` then estimates a creation of 16 KB, and scales that to the length of its own input. With 19 signers the bound is 7% and 11%
above the true costs, before the usual margin of an eighth. A test holds it there.

## The Safe's files

The Transaction Builder imports one chain's calls, and executes them together. A timelocked change to both ledgers is therefore
four files. They go into a folder that must be new, because a stale file with the right name could be signed by mistake.
The test reads the files with a decoder of its own and executes them through Safe's `MultiSendCallOnly`. The web app itself was not run.
