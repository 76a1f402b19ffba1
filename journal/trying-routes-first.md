# Trying routes for the first time

The problem was that several paths had unit tests, and had never run on a network. They were tried by hand on `trestle-lab demo --light`, with two destinations and a filler.

| Tried | Result |
| --- | --- |
| An onward transfer with the coordinator dead | `trestle relay` carried both legs with a stranger's key |
| Its recipient refused after the burn | Refunded on Ashgrove, with exit code 3. The transfer beside it arrived |
| Its second route paused after the burn | It waited, and arrived after the resume. A burn on the first route took 5 s meanwhile |
| Its second route retired, or disconnected, after the burn | It waited in the Forwarder. The return after an hour was not waited for |
| Two reorgs that undid its delivery and its forward | It arrived once |
| A reorg that dropped a filled deposit, and the same command again | The filler was repaid, and the recipient was paid once |
| The same, retried without `--fast` | The sender paid 23 once. The recipient got 45.9885, and the filler counted 22.9885 as lost |
| A paid reference at another speed or fee, and on another route | The first gave the old payment, and the second was refused. The refusal took 14 s, in silence |
| A filler killed twice, just after fast deposits | Each was filled once. The new process found what was at risk, and the earlier loss, to the last digit |
| Every service restarted with the first destination dead | The other route took fast and instant payments and burns. The dead one answered 503 |
| `admin pause` with one destination dead, and with one frozen | The three other ends were paused within 2 s. The fourth was reported and not tried again, so it ran once its ledger was back |
| A route retired | Deposits under way were minted, and holders left by burns and onward transfers. [The API's quote was wrong](bugs/retired-quote-1.md) |

At the end, `trestle status` and the API agreed on the 12 transfers that were compared and in a block, 18 statements passed `--check`, and the audit found both routes sound.
The monitor paused nothing. [The admin's advice on blocks](bugs/route-names-1.md) named the wrong ledger.

**The retry at another speed** is the loss that a filler accepts when a depositor replaces a deposit. It seemed that no client could prevent it, which was [wrong](bugs/refill-speed.md).
The explanation said that the filler is repaid "if the deposit is made again", which invited it. It now says that the speed and fee must be the same.

**Names and labels.** One message could say "cedar" and "Cedar". A sentence about a transfer now uses the label for every ledger, and says "the route cedar" where it means the name.
A label inside `Transfer` was rejected, since it would be lost in JSON or repeat in every row. So the commands and the API put it in as they write, and `Transfer.Explain` alone still gives the last ledger's name.

**A test that had been loosened** took anything but 200 from a dead route, even a broken connection. The manual promises 503, and the test asks for that again.

**Since then,** two of these have become tests. `TestARouteIsAddedAndAnotherRetiredUnderLoad` follows the manual while Brindle carries 100 transfers a second each way, with 1 s blocks. Every service is restarted in turn, and the slowest of 13,000 transfers took 4.1 s from its sending.
`TestAnOnwardTransferIsGivenBackAfterItsHour` moves three anvils' clocks on by the hour, and the coordinator then pays the transfer back. `make demo` also finished its tour on two busy cores, in 95 s.
