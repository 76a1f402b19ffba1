# Getting a pause through a node that limits fees

## The problem
A review ran the monitor on stock geth, which refuses any transaction whose gas limit times max fee per gas is over 1 ETH.
The pause had a fixed 80,000 gas and opened at 10,000 gwei, which is 0.8 ETH. Its first fee bump was therefore refused, and
so was every later one. The same cap refused a coordinator's full batch above a base fee of about 30 gwei. Neither the lab's
ledgers nor anvil have such a cap, so no test had met it.

## Options
Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Tell operators to set `--rpc.txfeecap 0` | The doctor advises it, but a pause must not depend on advice, and a provider's node cannot be set |
| Add a setting for the cap | It would be a second copy of the node's setting, and would be found wrong during a theft |
| Never offer more than 1 ETH | That weakens the monitor on a node without a cap, and still fails on a node with a lower one |
| Learn the cap from the refusal | Chosen. It costs one more request, and is forgotten after a minute in case the node changes |

`txmgr.Submitter` does this for every sender. It takes the figure from the node's error if that figure explains the
refusal, and otherwise halves its offer. The coordinator also plans smaller batches, so that it can still pay the going
rate. The pause goes further: after a refusal in words that it does not know, it tries a quarter of the tip. The
coordinator does not, because it already offers about the going rate.

The pause does not use `txmgr.Sender`, whose nonces run ahead of the head. It must always use the head's nonce, or a
lagging node could undo the admin's resume.

## Gas
The cap is divided by the gas limit, so a generous limit lowers the highest possible bid: 80,000 gas allows 12,500 gwei,
and a limit that is safe on a rollup, say 1,000,000, allows 1,000. The monitor now asks the node and adds a quarter. On geth
under Osaka's rules that is 37,867 gas and 26,408 gwei. The estimate is also a simulation, so a dismissed monitor sends nothing.

A pause can still fail on the ledger after it has passed the simulation. In a test where every pause does, the old code sent
179 in three minutes, most of them offering its whole balance. Each retry now has twice the gas at a quarter of the tip and
waits longer, and the test holds them to ten pauses and 1 ETH in all.

## Measured
`TestAThiefIsPausedOnStockGeth` runs the released monitor on geth 1.17.10 with 12 s and 1 s blocks. The thief opens just after
one of Ashgrove's blocks, which is the worst moment. Ashgrove loses the first pause, and Brindle every copy of the first bid.
Each row is one run on a busy machine.

| Build and rules | Minter paused | Vault paused |
| --- | --- | --- |
| 7c56a28, Osaka | Not in 3 minutes | Not recorded |
| With the fix, Osaka | 14.3 s | 24.0 s |
| With the fix, geth's development rules (two runs) | 13.5 s and 14.1 s | 24.0 s |

The Vault's 24 s are two blocks: one to prove the forged mint, and one to include the pause. If the pause missed that block,
the Vault would take 36 s. That is why the pause is sent again every second and not once a block.

## What remains
- Under the default cap, a thief who fills whole blocks at more than about 26,000 gwei keeps the pause out. That costs over
  1,500 ETH for each block of 60,000,000 gas, unless the thief builds the block.
- The Minter cannot take a checkpoint in parts, so a full one still waits while the base fee is over 59 gwei. The error and the
  doctor both say to raise the cap. The Vault can: see [learning-gas](learning-gas.md).

## A wrong guess
A new test first had the rival pay 25,000 gwei, on the belief that a pause uses 30,000 gas everywhere. Under the newest fork's
prices it uses 37,080, so the cap allows only 21,575 gwei, and the rival now pays 21,000.
