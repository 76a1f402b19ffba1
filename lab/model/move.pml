/*
 * A move of the next contracts, for Spin: one `handOver` on each ledger, with transfers under way. Each ledger has a
 * final state and a head, and a reorg sets the head back to the final state. The admin, whose key may be stolen, hands
 * over whenever the contract lets it, and a monitor's pause may arrive at either the old end or the new one. Each -D
 * flag below drops one rule, to show that the rule is needed.
 */
#define other(l) (1 - (l))
#define MAX_SENT 2
#define OLD 0
#define NEW 1
#define ROGUE 2

/*
 * `sent` and `paused` have a value for the old end and one for its successor. `taken` counts the transfers whose money
 * the ledger has taken, and `halted` is whether a pause has gone through since the last resume.
 */
typedef Ledger { byte inService; byte sent[2]; bool paused[2]; byte taken; byte consumed; bool halted }
Ledger final[2];
Ledger head[2];
/* Honest signers endorse only the successor whose code they have checked. */
bool endorsed[2];

#define at(ledger) (ledger.inService != OLD)
#define outbox(ledger) ledger.sent[at(ledger)]
#define isRunning(l) (!head[l].paused[at(head[l])])

#ifdef NO_ENDORSEMENT
#define isEndorsed(l, successor) true
#else
#define isEndorsed(l, successor) (endorsed[l] && successor == NEW)
#endif
#ifdef RETIRED_SENDS
#define maySend(l, e) (e <= at(head[l]))
#else
#define maySend(l, e) (e == at(head[l]))
#endif
#ifdef PAUSE_RETIRED
#define mayPause(l, e) true
#else
#define mayPause(l, e) (e >= at(head[l]))
#endif

inline copy(from, to) {
    to.inService = from.inService; to.taken = from.taken; to.consumed = from.consumed; to.halted = from.halted;
    to.sent[0] = from.sent[0]; to.sent[1] = from.sent[1]; to.paused[0] = from.paused[0]; to.paused[1] = from.paused[1]
}

inline handOver(l, successor) {
    head[l].inService = successor;
#ifndef EMPTY_LANES
    head[l].sent[NEW] = head[l].sent[OLD];
#endif
#ifndef FORGET_PAUSE
    head[l].paused[NEW] = head[l].paused[NEW] || head[l].paused[OLD];
#endif
}

#define canSend(l, e) (maySend(l, e) && !head[l].paused[e] && head[l].taken < MAX_SENT)
inline send(l, e) { head[l].sent[e]++; head[l].taken++ }

active [2] proctype Side() {
    byte l = _pid;
end:
    do
    :: d_step { copy(head[l], final[l]) }
    :: d_step { copy(final[l], head[l]) }
    /* A refund is queued as a transfer is. */
    :: d_step { canSend(l, OLD) -> send(l, OLD) }
    :: d_step { canSend(l, NEW) -> send(l, NEW) }
    :: d_step { isRunning(l) && head[l].consumed < outbox(final[other(l)]) -> head[l].consumed++ }

    :: d_step { mayPause(l, OLD) -> head[l].paused[OLD] = true; head[l].halted = true }
    /* Pausing a successor that is still waiting does not stop its predecessor, and nobody takes it to. */
    :: d_step { head[l].paused[NEW] = true; head[l].halted = head[l].halted || at(head[l]) }
    :: d_step { head[l].paused[at(head[l])] = false; head[l].halted = false }

    :: d_step { endorsed[l] = true }
    :: d_step { head[l].inService == OLD && isEndorsed(l, NEW) -> handOver(l, NEW) }
    :: d_step { head[l].inService == OLD && isEndorsed(l, ROGUE) -> handOver(l, ROGUE) }

    :: d_step {
        /* Nothing is stranded: the end in service shows every transfer, so signers sign it. None is delivered twice. */
        assert(head[l].taken == outbox(head[l]));
        assert(head[l].consumed <= final[other(l)].taken);
        /* A move is no way to resume, and none for the admin to take the money alone. */
        assert(head[l].halted <= !isRunning(l));
        assert(head[l].inService != ROGUE)
    }
    od
}
