/*
 * Two onward burns in one lane, for Spin, from the first route's Escrow through its Forwarder to the second route. Ashgrove has
 * a final state and a head, and a reorg sets the head back to the final state. The coordinator cuts the lane into parcels as it
 * likes, and anybody forwards or gives back any parcel, true or not, at any time. The token may refuse the Forwarder, and the
 * second Vault may be closed, pass transfers over, or lie. Each -D flag below drops one rule, to show that the rule is needed.
 */
#define BURNS 2
#define ALL 3
#define only(t) (1 << (t))
#define countOf(mask) (((mask) & 1) + ((mask) >> 1))
/* A parcel is known by the mask of its transfers. */
#define PARCELS ALL
#define FACE 2

/*
 * `escrow`, `forwarder` and `second` are dollars. `worth` is what the Escrow paid for a transfer. The masks say which were
 * paid to their refund address, deposited on the second route, and refunded by it.
 */
typedef Ledger {
    byte cursor; byte voids; bool isSharing; short escrow = BURNS * FACE; short forwarder; short second;
    byte waiting[PARCELS + 1]; byte late; byte worth[BURNS]; byte returned; byte deposited; byte refunded
}
Ledger final, head;

/* The last ledger, which takes only final deposits. */
byte minted, skipped;

hidden byte i, offered, taken, share;

inline copy(from, to) {
    to.cursor = from.cursor; to.voids = from.voids; to.isSharing = from.isSharing; to.late = from.late;
    to.escrow = from.escrow; to.forwarder = from.forwarder; to.second = from.second;
    to.returned = from.returned; to.deposited = from.deposited; to.refunded = from.refunded;
    for (i : 0 .. PARCELS) { to.waiting[i] = from.waiting[i] }
    for (i : 0 .. BURNS - 1) { to.worth[i] = from.worth[i] }
}

#define worthOf(mask) (((mask) & 1) * head.worth[0] + ((mask) >> 1) * head.worth[1])

inline endAtRefundAddress(mask) {
    /* Each transfer ends once. */
    assert((mask & (head.returned | head.deposited)) == 0);
    head.returned = head.returned | mask
}

/* Payouts.deliver of the next entries, which make one parcel less those that are void. */
inline deliver(count, isRefused) {
    offered = ((1 << count) - 1) << head.cursor & ~head.voids;
    head.cursor = head.cursor + count;
    share = (head.isSharing -> FACE / 2 : FACE);
    head.escrow = head.escrow - share * countOf(offered);
    assert(head.escrow >= 0); /* P2: the first Escrow pays no burn twice. */
    for (i : 0 .. BURNS - 1) {
#ifdef HOLD_FACE
        head.worth[i] = (offered & only(i) -> FACE : head.worth[i])
#else
        head.worth[i] = (offered & only(i) -> share : head.worth[i])
#endif
    }
    if
    :: isRefused ->
        endAtRefundAddress(offered);
#ifdef HOLD_UNPAID
        head.waiting[offered] = offered
#endif
    :: else -> head.forwarder = head.forwarder + share * countOf(offered); head.waiting[offered] = offered
    fi
}

/*
 * Forwarder.forward. The second Vault takes `wanted` of what it is offered, and says that it passed `passed` over. While it
 * runs, it may have the first Vault deliver.
 */
inline forward(parcel, wanted, passed, delivers) {
    taken = worthOf(head.waiting[parcel] & wanted);
    head.forwarder = head.forwarder - taken;
    head.second = head.second + taken;
    assert((head.waiting[parcel] & ~passed & (head.returned | head.deposited)) == 0);
    head.deposited = head.deposited | head.waiting[parcel] & ~passed;
#if defined(KEEP_WAITING)
    skip;
#elif defined(DROP_PASSED)
    head.waiting[parcel] = 0;
#else
    head.waiting[parcel] = head.waiting[parcel] & passed;
#endif
    if
    :: delivers -> deliver(1, false)
    :: else
    fi
}

#define mayForward(parcel) (head.waiting[parcel] != 0 && !(head.late & only(parcel)))
/* What the Forwarder can see: the fall of its balance. */
#ifdef TRUST_THE_ROUTE
#define adds(parcel, wanted, passed, gained) true
#else
#define adds(parcel, wanted, passed, gained) \
    (worthOf(head.waiting[parcel] & (wanted)) - (gained) == worthOf(head.waiting[parcel] & ~(passed)))
#endif
#ifdef HOLD_WHILE_FORWARDING
#define mayHoldMeanwhile (head.cursor < BURNS && !(head.voids & only(head.cursor)) && !head.isSharing)
#else
#define mayHoldMeanwhile false
#endif
#ifdef ANY_PARCEL
#define claimOf(parcel) (parcel)
#else
#define claimOf(parcel) head.waiting[parcel]
#endif

active [PARCELS * (ALL + 1)] proctype Carrier() {
    byte parcel = 1 + _pid / (ALL + 1);
    byte some = _pid % (ALL + 1);
end:
    do
    :: d_step { mayForward(parcel) -> forward(parcel, ALL & ~some, some, false) }
    :: d_step { mayForward(parcel) && adds(parcel, ALL, some, 0) -> forward(parcel, ALL, some, false) }
    :: d_step { mayForward(parcel) && mayHoldMeanwhile && adds(parcel, ALL, some, FACE) -> forward(parcel, ALL, some, true) }
    :: d_step { head.waiting[parcel] != 0 -> head.late = head.late | only(parcel) }
    /* Forwarder.giveBack. */
    :: d_step {
        head.late & only(parcel) && claimOf(parcel) & some ->
        offered = claimOf(parcel) & some;
        head.waiting[parcel] = head.waiting[parcel] & ~offered;
        head.forwarder = head.forwarder - worthOf(offered);
        endAtRefundAddress(offered)
    }
    od
}

#ifdef MINT_AT_HEAD
#define attested head
#else
#define attested final
#endif
#define isNext(t) (attested.deposited & only(t) && !((minted | skipped) & only(t)))

active [BURNS] proctype SecondRoute() {
    byte t = _pid - PARCELS * (ALL + 1);
end:
    do
    :: d_step { isNext(t) -> minted = minted | only(t) }
    :: d_step { isNext(t) -> skipped = skipped | only(t) }
    :: d_step { skipped & ~head.refunded & only(t) -> head.refunded = head.refunded | only(t); head.second = head.second - head.worth[t] }
    od
}

active proctype Ashgrove() {
end:
    do
    :: d_step { copy(head, final); skip }
    :: d_step { copy(final, head); skip }
    :: d_step { head.cursor < BURNS -> deliver(1, false) }
    :: d_step { head.cursor < BURNS -> deliver(1, true) }
    :: d_step { head.cursor == 0 -> deliver(2, false) }
    :: d_step { head.cursor == 0 -> deliver(2, true) }
    /* The first route winds down, and its Escrow pays half. */
    :: d_step { head.isSharing = true }
    /* A repair rewinds the lane, and voids what the Escrow has paid. */
    :: d_step {
#ifndef NO_VOIDS
        head.voids = head.voids | (1 << head.cursor) - 1;
#endif
        head.cursor = 0
    }
    :: d_step {
        offered = head.waiting[1] | head.waiting[2] | head.waiting[3];
        /* The Forwarder holds just what is waiting. */
        assert(head.forwarder == worthOf(offered));
        /* None is lost: what has left the Escrow waits, has gone on, or has gone back. */
        assert((((1 << head.cursor) - 1 | head.voids) & ~(offered | head.deposited | head.returned)) == 0);
        /* P3 on the second route, whose own Escrow backs all that it was sent. */
        assert((minted & ~head.deposited) == 0);
        assert(head.second >= worthOf(head.deposited & ~head.refunded))
    }
    od
}
