Status: open
Test: go test ./client ./internal/api ./internal/admin -count 1 -run '^TestASlowClockDoesNotHideThe(LagOfBothLedgers|LagFromTheAdmin|NodesLag)(WithoutSigners)?$'

# A slow clock hides nodes of both ledgers that lag by as much

**How it showed.** With a clock that is a minute slow, and nodes of both ledgers that keep making blocks a minute late, an old block proved an
absence. `status` then called a new transaction unknown, or gave an earlier stage.

**Cause.** The client judged a block's age only by its own clock and by the other ledger's ([clients-2](bug-clients-2.md)).

**Fix.** The client also reads the date of a reply from each signer's feed, and takes the third earliest, or the latest if fewer answer. A block must be stamped after the question by that
time too. Two dishonest signers cannot make it early while one honest signer answers, nor late while three do, and it can only make the client wait for a later block.
`audit`, `admin status` and the admin's "Nothing to do" use the same time, if `--config` lists the signers. Since those may be the thieves, it holds up no call, and the error says how to do without them.

**Still open** if no honest signer can be reached as well, for an API replica without its signers, and for `audit` and `admin` when flags or the file name no signers. Nothing that they can ask shows it. Take a true clock, current nodes and those signers down,
a minute earlier: the client gets the same readings and replies, and there the answer is right. That includes the date of a node's reply, if the nodes share the slow clock. It could only refuse every answer whenever the signers are down,
which is when a status is needed most, and for good on a retired bridge. That was not built. So a denial names its blocks and their times, and so does a command that prints a status, a balance or a quote.
As of those blocks it is true. The Go values of a status, a balance and a quote carry that time in `AsOf`.

**No fix is left to try,** short of that refusal: every clock that the commands know of is now asked, but for the nodes' (see below).

**Test.** The first test was an expected failure, and now has signers that are honest, down, slow or far off. The second has none, and is expected to fail.
So is the API's, in which a replica gives a 404 for a deposit that is in a block.

**Cost.** One request to each signer for a question, at most every 10 s. It overlaps the wait for a new block, and takes up to 2 s if feeds hang. While fewer than three honest signers answer,
one with a fast clock can withhold what is not final, and an audit through that file. Feeds that hang can delay an admin's call by 2 s, but not a pause.

**Tried against it.** A true clock shows the lag, and so do current nodes of the other ledger (`TestASlowClockDoesNotHideANodesLag`).
A retry with the same reference still pays once, and what is called final is final.
A second reading checked the proof. The dates of the nodes' replies would narrow the case without closing it, and would let a node's fast clock withhold every answer, so they are not used.
A further reading found that it took three honest signers where one will do. The cases with four down, and with two down and two slow, are new, and the test failed without that change.
Another reading added `audit` and `admin`, whose test failed with the signers' time ignored, and found [clients-30](bug-clients-30.md).
