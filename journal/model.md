# Model-checking the protocol

**Problem.** Tests try the interleavings that somebody thought of. The claim that matters most, that a lane one block
deeper than the deepest reorg is safe against two liars and a lagging signer, is about all of them.

**Why Spin.** It is one small Debian package, and exhaustive. Quint was the alternative, but cannot verify
offline. Spin exits 0 on a violation, so `lab/model/check` reads its report, and runs three variants that
must fail, each on a named promise.

**Keeping it finite.** Bounding the ledgers' heights would prove things only about short histories. Instead each event
carries its confirmations, which stop counting once it is both final and beyond reorgs. Time is then unbounded.

| Size | States | Time | Result |
| --- | --- | --- | --- |
| 2 deposits, reorgs of 3 and 2 (in `make test`) | 761,407 | 5.5 s | holds |
| 2 deposits, the real depths: reorgs of 6 and 2, confirmations 8 and 3 | 3,083,806 | 25 s | holds |
| 3 deposits, reorgs of 1 and 1 | 13,654,297 | 140 s, about 4 GB | holds |

The smallest goes in `make test`, which has to be quick on a laptop; `lab/model/check` takes the constants of the others.
The model found no flaw in the design. [`lab/model/README.md`](../lab/model/README.md) lists what it leaves out.
