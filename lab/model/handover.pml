/*
 * The move to a successor, for Spin. Each ledger has a final state and a head, and a reorg sets the head back to the
 * final state. Honest signers endorse; the admin, whose key may be stolen, calls anything in any order. The guardian
 * is assumed to let every change through. Each -D flag below drops one rule, to show that the rule is needed.
 */
#define BRINDLE 1
#define other(l) (1 - (l))
#define MAX_SENT 2
#define MAX_CLOSINGS 3

/* A successor of 0 means that the end is open. 1 and 2 are two different bridges that could replace this one. */
typedef End { byte sent; byte consumed; byte successor; byte closings; bool retired }
End final[2];
End head[2];
/* The state that a quorum has endorsed, for each ledger and successor. Signatures are never withdrawn. */
End endorsed[4];
#define endorsement(l, s) endorsed[2 * (l) + (s) - 1]

#ifdef ENDORSE_AT_HEAD
#define seen head
#else
#define seen final
#endif
#ifdef NO_CLOSINGS
#define sameClosing(l) true
#else
#define sameClosing(l) (endorsement(l, head[l].successor).closings == head[l].closings)
#endif
#ifdef NO_ENDORSEMENT
#define isEndorsed(l) true
#else
#define isEndorsed(l) (endorsement(l, head[l].successor).successor != 0 && sameClosing(l) && \
    endorsement(l, head[l].successor).sent == head[l].sent && endorsement(l, head[l].successor).consumed == head[l].consumed)
#endif

inline copy(from, to) {
    to.sent = from.sent; to.consumed = from.consumed; to.successor = from.successor;
    to.closings = from.closings; to.retired = from.retired
}

inline close(l, s) { head[l].successor = s; head[l].closings++ }

active [2] proctype Ledger() {
    byte l = _pid;
end:
    do
    :: d_step { copy(head[l], final[l]) }
    :: d_step { copy(final[l], head[l]) }
    :: d_step { head[l].successor == 0 && head[l].sent < MAX_SENT -> head[l].sent++ }
    :: d_step { !head[l].retired && head[l].consumed < final[other(l)].sent -> head[l].consumed++ }
    /* A closed Minter still queues the refunds of the deposits that it skips. */
    :: d_step { l == BRINDLE && !head[l].retired && head[l].consumed < final[other(l)].sent -> head[l].consumed++; head[l].sent++ }
    :: d_step { !head[l].retired && head[l].closings < MAX_CLOSINGS -> close(l, 1) }
    :: d_step { !head[l].retired && head[l].closings < MAX_CLOSINGS -> close(l, 2) }
    :: d_step {
        seen[l].successor != 0 && seen[l].successor == seen[other(l)].successor &&
        seen[l].sent == seen[other(l)].consumed && seen[l].consumed == seen[other(l)].sent ->
        copy(seen[l], endorsement(l, seen[l].successor))
    }
    :: d_step { head[l].successor != 0 && isEndorsed(l) -> head[l].retired = true }
    :: d_step {
        head[l].retired ->
        /* Nothing is stranded: no transfer is still on its way to the retired end, or from it. */
        assert(head[other(l)].sent == head[l].consumed && head[other(l)].consumed == head[l].sent);
        /* Both ledgers move to the same bridge. */
        assert(!head[other(l)].retired || head[other(l)].successor == head[l].successor)
    }
    od
}
