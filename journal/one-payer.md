# One payer for a payroll

**Problem.** The ends keep references by payer. Two accounts that ran one file together paid 1,800 for a row of 900 ([open-1](bugs/open-1.md)).
Over twenty entries in `bugs/` had each narrowed that: searches of the logs in the command and in the gateway, the API as a fallback, a look at the mempool, dated lines in the results, and the user's word.
All tried to work out whether another account had a row on its way, which nothing records.

| Option | Outcome |
| --- | --- |
| Search more | Cannot work. No node shows another's mempool or a gateway's queue ([wallet-1b](bugs/wallet-1b.md)) |
| Ends that pay a row once across all payers | Right, and keeps files without a payer. It needs new ends, so it does not help a bridge that has today's |
| The file names its payer | Chosen. Every copy meets the same references, so the ledger decides. In the race, 900 is paid and the second account is refused |
| Also require `direction` | Not needed. A file without it is deposits, so it still has one direction, and most files need only one new column |

**Changing the payer.** The first account must have paid or finally cancelled every row. Two softer rules were weighed and dropped.
To free the rows that its recorded runs never had is a guess, since a newer copy may have run elsewhere. To honour a takeover that 47ddc915 had allowed on the user's word would carry that word past the upgrade.
A payer now counts only for the references that it had, so next month's file needs no flag, which removed three special cases.

**What the deletion nearly broke.** A stored `paid_elsewhere` was safe only because the next run's search refused the file ([open-19](bugs/open-19.md)).

**What is lost.** The search sometimes caught a copy whose payer had been changed ([open-1b](bugs/open-1b.md)).

**Deleted.** `client/recent.go`, the gateway's `treasury/elsewhere.go`, the flags `--api`, `--no-other-payer` and `--earlier-payer-stopped`, and the results' columns `written` and `taken_from`.

## Checks that changed

| Check | Change |
| --- | --- |
| The package's tests | Their files name the run's payer. The tests of the searches, of the user's word and of dated failures went with that code. Those of a takeover now cancel first |
| `TestAPayrollThatIsKilledAndEditedPaysEachRowOnce`, and the burns on anvil | Their files name the payer |
| The outside story `payroll` | Its files name the payer. It now demands a refusal before the first payer has cancelled |
| The outside story `repeats` | An instant payment with a text must be refused, and a refused key must stay so after the retention |
| The scripts of pay-1 to pay-18, and govern-3 | An adapted copy adds `payer` and `direction` to each file before a run. In pay-15 the first payer cancels the row that it hands over |
| The scripts of pay-2 and gate-1 | They required the instant payment with a text to succeed. The adapted copies take a refusal, and still require that the text is paid exactly once |

## Runs on the real programs

- The outside stories `payroll` and `repeats` passed at their first run, with 39 of 39 and 38 of 38 checks.
- An upgrade: 47ddc915's gateway had a payroll of 30 rows whose run was killed, a refused key, an instant text that was paid and five that were queued. With the new programs, the file was refused until it named the treasury, and each row was then paid once.
  The key stayed refused, the paid text could not be deposited, and the five failed unpaid.
- Three sample files were saved in about 60 ways each, and no amount was misread. `75,103` before a column of notes is refused even where references count up, as it was before.

## A second reading

| Changed check | Verdict |
| --- | --- |
| The tests of the searches, and of the user's word | They went with their code. The searches had also covered two things that no test replaced: a changed payer, which now has an expected failure ([open-1b](bugs/open-1b.md)), and a forgotten `--earlier-payer` ([open-1c](bugs/open-1c.md)) |
| Files that name their payer, in the lab's tests and stories | As strict. The story `payroll` is stricter |
| The story `repeats`, and the scripts of pay-2 and gate-1 | As strict for what can still be asked. They also demand the refusal |
| Samples such as `7,007`, which now have cents | Weaker by design, since those files are now refused. [open-6b](bugs/open-6b.md) counts such files |
| The lists for `--refs-from` | Stricter: more lines must be refused |

The flag `--earlier-payer` has since become a column, in the tests and the story too. The sample `7,50` before a note must now be refused ([open-6c](bugs/open-6c.md)).

On the real programs, a takeover that 47ddc915 had begun with `--earlier-payer-stopped` was refused until the file named both accounts and the first had cancelled. Each row was then paid once, and a copy on a third machine paid nothing.
Three files were saved in 184 ways, and no amount or recipient was misread.
The outside story `payroll` kept 38 of 39 checks, with all of those on payrolls. One `trestle status` took 4.0 s against a limit of 3 s, while 7.9 of 8 shared cores were busy. That was not traced, and the story was not run again.
