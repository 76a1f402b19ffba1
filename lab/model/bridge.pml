/*
 * One lane of Trestle in both directions, for Spin. README.md says what is left out, and why.
 * Every constant under #ifndef can be set from the command line: spin -DLIARS=3 ...
 */
#ifndef ASHGROVE_REORG
#define ASHGROVE_REORG 3
#endif
#ifndef ASHGROVE_CONFIRMATIONS
#define ASHGROVE_CONFIRMATIONS (ASHGROVE_REORG + 1)
#endif
#ifndef BRINDLE_REORG
#define BRINDLE_REORG 2
#endif
#ifndef BRINDLE_CONFIRMATIONS
#define BRINDLE_CONFIRMATIONS (BRINDLE_REORG + 1)
#endif
#ifndef LIARS
#define LIARS 2
#endif
#ifndef DEPOSITS
#define DEPOSITS 2
#endif
#define HONEST (5 - LIARS)
#define THRESHOLD 3

#define ASHGROVE 0
#define BRINDLE 1
#define other(l) (1 - (l))
#define reorgDepth(l) ((l) == ASHGROVE -> ASHGROVE_REORG : BRINDLE_REORG)
#define laneDepth(l) ((l) == ASHGROVE -> ASHGROVE_CONFIRMATIONS : BRINDLE_CONFIRMATIONS)

/* An entry is known by its content, never by its number, which a reorg reassigns. 0 is no entry. */
#define deposit(d) (1 + (d))
#define refund(d) (1 + DEPOSITS + (d))
#define burn(d) (1 + 2 * DEPOSITS + (d))
#define FORGED (1 + 3 * DEPOSITS)
#define depositOf(item) (((item) - 1) % DEPOSITS)
#define amount(item) (1 << depositOf(item))

/*
 * An outbox or an inbox. A running hash stands for the sequence itself, so the model keeps the sequence.
 * Confirmations stop at SETTLED, once nothing depends on their number, so time is unbounded but the state is not.
 */
#define SETTLED 255
typedef Box { byte count; byte entry[DEPOSITS]; byte confirmations[DEPOSITS] }
Box outbox[2];
Box inbox[2];
byte undoable[2]; /* how many of the newest blocks a reorg may still take */

/* An honest signer of one direction has signed every prefix of its record. */
typedef Signer { byte count; byte entry[DEPOSITS]; bool halted }
Signer signer[2 * HONEST];
#define sourceOf(s) ((s) / HONEST)

bool drained;

/* Scratch values, which never outlive a d_step. */
hidden int i, j, k, m, votes, agrees, found, made, skipped, burned, refunded, released, supply, backing;

inline occurrences(box, item, result) {
    result = 0;
    for (i : 0 .. DEPOSITS - 1) { result = result + (box.entry[i] == item) }
}

inline append(box, item) {
    box.entry[box.count] = item;
    box.confirmations[box.count] = 1;
    box.count++
}

/* Ledgers */

inline confirm(box, l) {
    for (i : 0 .. box.count - 1) {
        if
        :: box.confirmations[i] == SETTLED
        :: else ->
            box.confirmations[i]++;
            if
            :: box.confirmations[i] > undoable[l] && box.confirmations[i] >= laneDepth(l) ->
                box.confirmations[i] = SETTLED
            :: else
            fi
        fi
    }
}

inline unconfirm(box) {
    for (i : 0 .. DEPOSITS - 1) {
        if
        :: box.confirmations[i] == 1 -> box.confirmations[i] = 0; box.entry[i] = 0; box.count--
        :: box.confirmations[i] > 1 && box.confirmations[i] != SETTLED -> box.confirmations[i]--
        :: else
        fi
    }
}

inline mine(l) {
    undoable[l] = (undoable[l] < reorgDepth(l) -> undoable[l] + 1 : undoable[l]);
    confirm(outbox[l], l);
    confirm(inbox[l], l)
}

/* A reorg is some of these followed by mining. What it drops may come back in any order, or never. */
inline orphanHead(l) {
    undoable[l]--;
    unconfirm(outbox[l]);
    unconfirm(inbox[l])
}

/* Transactions go into the newest block, so it must be one that is not yet beyond reorgs. */
#define open(l) (undoable[l] > 0)

/* Signers */

/* Signer s signs whatever its node shows as deep enough, unless that contradicts its record. */
inline observe(s) {
    for (i : 0 .. outbox[sourceOf(s)].count - 1) {
        if
        :: signer[s].halted || outbox[sourceOf(s)].confirmations[i] < laneDepth(sourceOf(s)) -> break
        :: else ->
            if
            :: i < signer[s].count -> signer[s].halted = (signer[s].entry[i] != outbox[sourceOf(s)].entry[i])
            :: else -> signer[s].entry[i] = outbox[sourceOf(s)].entry[i]; signer[s].count++
            fi
        fi
    }
}

/* Delivery */

/* Counts the honest signatures on the checkpoint that is ledger l's cursor followed by the item. */
inline honestSignatures(l, item) {
    votes = 0;
    for (j : other(l) * HONEST .. other(l) * HONEST + HONEST - 1) {
        agrees = (signer[j].entry[inbox[l].count] == item);
        for (i : 0 .. inbox[l].count - 1) { agrees = agrees && signer[j].entry[i] == inbox[l].entry[i] }
        votes = votes + agrees
    }
}

/* Offers the item to ledger l, with the signatures of that many liars and of every honest signer who gave one. */
inline deliver(l, item, liars, skips) {
    honestSignatures(l, item);
    if
    :: votes + liars >= THRESHOLD ->
        append(inbox[l], item);
        if
        :: l == BRINDLE && skips -> append(outbox[BRINDLE], refund(depositOf(item)))
        :: else
        fi
    :: else
    fi
}

/* Promises */

inline checkPromises() {
    supply = 0;
    backing = 0;
    for (k : 0 .. DEPOSITS - 1) {
        occurrences(outbox[ASHGROVE], deposit(k), made);
        occurrences(inbox[BRINDLE], deposit(k), found);
        occurrences(outbox[BRINDLE], refund(k), skipped);
        occurrences(outbox[BRINDLE], burn(k), burned);
        occurrences(inbox[ASHGROVE], refund(k), refunded);
        occurrences(inbox[ASHGROVE], burn(k), released);
        assert(found - skipped + refunded <= made); /* P1: minted or refunded, at most once, and only if made */
        assert(released <= burned);                 /* P2 */
        supply = supply + (found - skipped - burned) * amount(deposit(k));
        backing = backing + (made - refunded - released) * amount(deposit(k))
    }
    assert(supply <= backing); /* P3 */
    for (k : ASHGROVE .. BRINDLE) {
        occurrences(inbox[k], FORGED, found);
        assert(found == 0) /* P4 */
    }
}

/* With no more reorgs, the honest signers alone bring ledger l's inbox level with the other's outbox. */
inline catchUp(l) {
    for (k : 1 .. laneDepth(other(l)) + reorgDepth(other(l))) { mine(other(l)) }
    for (k : other(l) * HONEST .. other(l) * HONEST + HONEST - 1) { observe(k) }
    mine(l);
    m = inbox[l].count;
    for (k : m .. outbox[other(l)].count - 1) { deliver(l, outbox[other(l)].entry[k], 0, false) }
    assert(inbox[l].count == outbox[other(l)].count) /* P5, less the clock: nothing is ever stuck */
}

/* Actors. Spin tries every interleaving, so each may stall for any length of time. */

proctype Ledger(byte l) provided (!drained) {
end:
    do
    :: d_step { mine(l); skip }
    :: d_step { open(l) -> orphanHead(l); skip }
    od
}

/* One that last looked at a branch since orphaned is a signer whose node lags: its signatures stay valid. */
proctype HonestSigner(byte s) provided (!drained) {
end:
    do
    :: d_step { observe(s); skip }
    od
}

proctype User(byte d) provided (!drained) {
end:
    do
    :: d_step {
        open(ASHGROVE) ->
        occurrences(outbox[ASHGROVE], deposit(d), made);
        if
        :: !made -> append(outbox[ASHGROVE], deposit(d))
        :: else
        fi
    }
    :: d_step {
        open(BRINDLE) ->
        occurrences(inbox[BRINDLE], deposit(d), found);
        occurrences(outbox[BRINDLE], refund(d), skipped);
        occurrences(outbox[BRINDLE], burn(d), burned);
        if
        :: found > skipped + burned -> append(outbox[BRINDLE], burn(d))
        :: else
        fi
    }
    od
}

/* In league with the liars, who sign anything: it offers the item to either ledger, whenever it likes. */
#define hasRoom(l) (open(l) && inbox[l].count < DEPOSITS)
proctype Coordinator(byte item) provided (!drained) {
end:
    do
    :: d_step { hasRoom(ASHGROVE) -> deliver(ASHGROVE, item, LIARS, false) }
    :: d_step { hasRoom(BRINDLE) -> deliver(BRINDLE, item, LIARS, false) }
    :: d_step { hasRoom(BRINDLE) -> deliver(BRINDLE, item, LIARS, true) }
    od
}

/* Checks the promises in every reachable state, and that every one can be drained to an exact balance. */
proctype Auditor() {
    d_step {
        checkPromises();
        catchUp(BRINDLE);
        catchUp(ASHGROVE);
        checkPromises();
        assert(supply == backing);
        drained = true
    }
}

init {
    byte n;
    atomic {
        run Ledger(ASHGROVE);
        run Ledger(BRINDLE);
        for (n : 0 .. 2 * HONEST - 1) { run HonestSigner(n) }
        for (n : 0 .. DEPOSITS - 1) { run User(n) }
        for (n : 1 .. FORGED) { run Coordinator(n) }
        run Auditor()
    }
}
