# A hostile review of the services

The signer, the coordinator and the monitor were read against the promises and their manuals, asking of each error
path what the next step would do with the state that it left. Every finding was first shown by a test that failed on
the code as it stood. [bugs.md](bugs.md) lists them with those tests.

No way was found to make an honest signer sign an entry that its node did not show as final, nor to make the monitor
pause an honest bridge within the limits that its manual states. What was found lay in recovery: after a restart, a
failed read or a crash between two writes.

## Fixes that had a choice
**Logs left out at the start of a range.** A signer that restarts reads old logs backward, and checks that they fold to
a state that the contract confirmed. A fold has no opinion on what came before it. If the oldest logs of a lane that is
already delivered go missing, those entries seem to have been final earlier than they were. In the test the signer
halted over "1 entry at height 11", where it had rightly signed none.

| Option | Verdict |
| --- | --- |
| Read the contract's state where the range starts | Needs an archive node once a backlog is 128 blocks old |
| Have the outbox store each lane's last block | Costs every transfer gas, for the sake of a restart |
| Find each lane's last log before the range, which must end where the lane starts | **Chosen.** One request for each busy lane, and at most 32 for an idle one |

**Two copies of the record.** "Either copy will do" holds for one crash. After it, the signer read the newer copy and
signed by it, and the next write put that same copy at risk first. Now the stricter copy wins, and both are written
again before anything is signed. The price is that a signer which restarts on a disk that takes no writes serves
nothing, where before it served what it had signed.

**Too many connections.** Refusing new ones would let anybody shut a coordinator out by holding sockets open. Closing
the quietest means that an attacker has to open 4,096 within each of the coordinator's requests. That rule later
proved wrong for streams, and [overload-and-clocks](overload-and-clocks.md) has the one that replaced it.

**A destination that goes back in time.** Never going back would let one false height freeze the epoch until a restart.
So an answer is ignored only if it is both older than the last and stale by the signer's clock.

## Accepted
| Risk | Why it stays |
| --- | --- |
| A signer's own nodes can lie about depths, blocks or the epoch, and a false epoch lifts a halt | An operator whose nodes lie is one of P4's two dishonest signers |
| A source node that claims a huge height leaves a record that the true chain is always too short for. The signer abstains, and does not halt | It cannot be told from a node that is catching up. The reason names both heights, and the cure is that for a node that lied |
| A signer that was down does not notice a too-deep reorg of what it signed, once the other branch has been delivered past it | Its old signatures cannot pass the cursor. Noticing would mean reading history back to any old record |
| A log left out is still missed if its lane had been idle for the whole search before it: about 160,000 blocks, and fewer where a provider limits ranges | An unbounded search would make every start depend on all of history. The entries signed are true and final; the cost is one signer's cuts, or its halt |
| A halt that a full disk never took is lost in a restart | It is found again if the node still contradicts the record |
| A signer that *starts* against a destination node far in the past reads back that far | Refusing a stale node would also keep it from starting while that ledger is halted |
| A flood of requests can slow a feed | That is a proxy's job. The feed reaches neither the key nor the disk |
| A rival can run a fee war for the Minter's slot, and fees come down only by a sixteenth for each success | The rival pays too, must deliver a checkpoint each time, and `max_fee_gwei` bounds the price |
| A rival that does a coordinator's work and then stops costs `patience` and a block | That is the price of having no election |
| The planner counts a void entry against the caps, and the inbox does not | Only after a repair, and only until the cap has room for that entry |
| The monitor reads both ledgers in one loop, so a node that hangs delays the other ledger's pause until it is found silent, in about 6 s | They are its own nodes, and a second monitor covers it |
