# Signers sign checkpoints, and agree without talking

**Problem.** 600 transfers a second must be attested by signers who never talk, and checked on a ledger where
three signatures cost about 15,000 gas.

| Option | Signatures checked per batch of 300 | Trouble |
| --- | --- | --- |
| Sign each transfer (Wormhole, CCTP, Sui) | 900 | Verifying costs more than minting |
| Sign a range that the coordinator asks for | 3 | Signers take requests, and a round trip sits in the latency |
| Sign a Merkle root (Hyperlane, CCIP) | 3 | The source pays to update a tree on every transfer, and each entry carries a proof |
| **Sign a running hash (as Arbitrum's inbox keeps) at points fixed by the source** | 3 | Entries can only be consumed in order, which we want anyway |

The points are the end of each height, and every K entries within it. A checkpoint holds no height, so a block
that makes nothing final makes no checkpoint, and an idle bridge signs nothing. The sum of a checkpoint's counts
rises strictly along the sequence, and serves as its name in the signers' feed.

## K is 490, not 500

An entry packs into 52 bytes. Five checkpoints of 500 are 130,000 bytes, and with the attestation and the
transaction's own fields that passes go-ethereum's 131,072. A batch would then hold four checkpoints, or 2,000
entries. With 490 it holds five, or 2,450. Payouts use 360, because one that is parked costs more gas than a mint.
They used 400 until that was [measured with USDC](real-parts.md).

## The event carries the hash *before* its entry

The first design logged the hash after each entry. A signer with an empty disk must rebuild old checkpoints, and
so needs every lane's hash at some old block. For a quiet lane, the previous log may be months back, and
the state is gone from a node that prunes. With the previous hash in each log, any log is a starting point,
and folding forward to the contract's present hash proves it. The hash after an entry is one keccak away.

## The coordinator cuts the same checkpoints

It would be simpler to believe whichever checkpoints three signers serve. But then a liar decides how much the
coordinator stores. The coordinator mirrors the outbox anyway, for the entries, so it cuts the sequence itself and
takes signatures only for those. A lie costs a lookup and at most one signature recovery per reply.
