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

## When the ends had grown

With the modules, `make contracts` took 16 minutes of CI, and `make planted-contracts` 11. These figures are from a busy machine, and each was taken once.

| Change | Before | After |
| --- | --- | --- |
| `scripts/solc` shares a request among threads, file by file. Contracts that had not changed came out the same, byte for byte | 257 s for a whole build | 98 s, with four threads for the contracts and four for the tests |
| `make contracts` builds the contracts and the tests side by side | one after the other | not timed apart |
| The seven invariants of `Promises.t.sol` are one. Forge had played the same runs for each, and a planted bug still gets only its own promise after each step | 448 s of CPU | 105 s |
| A guard is switched off in the bytecode, and the suites that caught its neighbours run first | up to 11 compilations for each | 202 guards in 31 minutes of CPU |
| A planted bug's run ends at the first breach, begins with three stolen keys, and has a compiler that is warm | not timed apart | The 52 bugs of those promises and two of the token were all caught, in 20 minutes of CPU |

The switch is a comparison of the call's length with a mark of 32 bytes, since a pure function can read nothing else. A modifier cannot be switched, so it is still cut out and compiled.
A guard that survives still costs every unit test, about 100 s.
