# Probing a chain before money is locked

## The problem
A review ran the bridge against parts that we did not write. `trestle deploy` accepted 140 confirmations on a pruned node. No
service then started, but deposits still locked money. On a chain that makes no empty blocks, a lone burn was never final. With
a token like USDT, every burn through the SDK threw an error. A whole bridge took about eleven hand-written files, and its
customers read "Ashgrove" whatever the chain was.

## Measuring the dollar
The Vault does not exist yet, the deployer holds no dollars, and a dry run must send nothing.

| Option | Why it was or was not chosen |
| --- | --- |
| A table of known tokens and forks | It is wrong after the next repricing, and for any token that it does not list. |
| `eth_estimateGas` of a transfer from a holder | It cannot see a fee. It also prices the first transfer in a transaction, whereas a checkpoint is made of later ones. |
| Overriding the token's balance slot | Each token has its own storage layout. |
| **Overriding a holder's code in `eth_call`** | It needs no layout and no key, and one call gives both costs and both balances. |

Only the last was built. The holder comes from the token's newest `Transfer` logs. The price is that the deployer's node must
accept state overrides. The services do not need them, so the doctor only warns without them.

The worst entry is taken to cost a later transfer plus 16,000 gas in the Vault, where it ends as a debt, and a new storage slot plus
10,400 in the Minter. Those two constants were fitted to the figures of `lab/gas`, so they are estimates under any other repricing.

On stock geth with Circle's USDC, `deploy` measured these, and full checkpoints were then delivered:

| Fork | Vault: gas an entry, and size | Minter: gas an entry, and size |
| --- | --- | --- |
| Osaka | 43,387 and 360 | 32,508 and 490 |
| Amsterdam | 131,407 and 90 | 120,428 and 122 |

A plan that states no `checkpoint_size` gets the default, halved until it fits. Refusing the default would have made every plan
fail under Amsterdam. Taking the exact largest size would let a small change in gas alter the creation code between two runs, and
the second run would then not recognise the first one's contract.

## Empty blocks
Looking for an empty block is not enough, since Ethereum rarely has one and every OP block holds a system transaction. Waiting for a
new block proves nothing on a busy chain. So a chain is refused when its last 32 blocks all hold transactions *and* it once went
a minute without a block. **A chain that makes blocks on demand but is busy at that moment passes.** Arbitrum One is such a chain,
which is one reason why its preset uses the `finalized` tag with one confirmation. The doctor repeats the check.

## A dollar without EIP-3009
The clients ask the token for `authorizationState`, and use an allowance if it has no such function. A setting in the deployment
file would save that call, but could disagree with an upgraded token. They reset an allowance to zero only if a simulated
`approve` reverts, so a token like USDC never pays for the extra transaction.

## Names
Names, symbols and explorers are labels in the deployment file. The index and the monitor both compared the whole file with what they
had stored, so correcting a name would have discarded their data. They now compare `Deployment.Identity`. Operators' output, such as
logs, `audit` and `admin`, keeps `ashgrove` and `brindle`, because those are the keys in their files and metrics.

The presets' chain IDs and token addresses were compared with other projects' published configurations. Their timings were not checked. No public chain has been tried.
