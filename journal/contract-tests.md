# Testing the contracts

**Compiling.** forge gets its compiler from npm as solc-js, whose IR pipeline takes 17 s for the bridge alone. A test
that imports an implementation must go through that pipeline too. So tests import only the interfaces, compile
unoptimized (7 s for the first 212), and deploy the artifacts that ship. That also let mutants be tried without
compiling any test again.

**Finding the guards.** A list kept by hand would miss the next guard. `scripts/mutate` takes them from the syntax
tree: each condition of each `if`, each modifier, and each call or assignment that stands as a statement, because
deleting `epoch++` disarms a check as surely as deleting the check. Invariant tests are left out, so that no kill
depends on a lucky sequence.

**What went wrong.** With the shipping settings, one mutant ran the IR pipeline out of stack, and the run had done 116
mutants in 3.5 minutes. Mutants now try the legacy pipeline first: all 232 took 3.3 minutes on 16 cores. The first
version also asked `forge verify-contract` for the compiler's input, which turned out to need the network.

**Can it fail?** No mutant survived the first full run, which was reason to doubt the command. With
`testRejectsAShortLifetime` switched off, it reported exactly that guard as a survivor, and exited 1.

It is not in `make test`: 42 minutes of CPU is too much for a laptop.
