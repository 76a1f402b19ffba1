/*
 * One owner's signed burns with fees, for Spin. The owner signs three orders, and can pay for only some. Anybody submits any
 * two of them in one call, in any order and any number of times, or one alone in the full form, and names any collector. Reorgs,
 * a repair and a move happen at any time. Each -D flag below drops one rule, to show that the rule is needed.
 */
#define ORDERS 3
#define WINDOW 2
#define AMOUNT 2
#define FUNDS 7
#define only(o) (1 << (o))
/* Order o has the number o + 1. The first has no fee. */
#define feeOf(o) ((o) == 0 -> 0 : 1)
#define COLLECTOR 0
#define THIEF 1

/* `used` and `highest` are the window, and `burned` and `charged` count what each order has really done. */
typedef Ledger {
    byte balance = FUNDS; byte collected[2]; byte used; byte highest; byte mark; byte end;
    byte burned[ORDERS]; byte charged[ORDERS]
}
Ledger final, head;

/* The repair mark and the end that the orders were signed for. Signing them again gives the same numbers. */
byte signedFor;
#define signing(mark, end) only(2 * (mark) + (end))

/* A reorg too deep for the lanes has undone burns that Ashgrove has paid. The owner does not sign those again. */
byte paidAlready;

hidden byte i, total, first, second;

inline copy(from, to) {
    to.balance = from.balance; to.collected[0] = from.collected[0]; to.collected[1] = from.collected[1];
    to.used = from.used; to.highest = from.highest; to.mark = from.mark; to.end = from.end;
    for (i : 0 .. ORDERS - 1) { to.burned[i] = from.burned[i]; to.charged[i] = from.charged[i] }
}

#ifdef UNSIGNED_COLLECTOR
#define namesCollector(to) true
#else
#define namesCollector(to) (to == COLLECTOR)
#endif
#ifdef NO_MARK
#define isCurrent(o) (signedFor != 0)
#else
#define isCurrent(o) (signedFor & signing(head.mark, head.end) && !(paidAlready & only(o)))
#endif
#define isSigned(o, to) (isCurrent(o) && namesCollector(to))
#define isFree(o) (!(head.used & only(o)) && (o) + 1 <= head.highest + WINDOW && (o) + 1 + WINDOW > head.highest)

/* IMint.redeemMany, for one debit. It clears `debit` if it passes the order over. */
inline redeem(o, debit, usesWindow) {
    debit = debit && isFree(o) && head.balance >= AMOUNT;
    if
    :: debit ->
        head.balance = head.balance - AMOUNT; head.burned[o]++;
        head.used = (usesWindow -> head.used | only(o) : head.used);
        head.highest = (usesWindow && o + 1 > head.highest -> o + 1 : head.highest);
        /* An order is paid once, also across a repair. */
        assert(head.burned[o] + (paidAlready >> o & 1) <= 1)
    :: else
    fi
}

inline collect(o, debit, to) {
    if
#ifdef FEE_WITHOUT_BURN
    :: isSigned(o, to) && head.balance >= feeOf(o) && head.charged[o] < 2 ->
#else
    :: debit ->
#endif
        /* A fee that failed would revert every other owner's order in the call. */
        assert(head.balance >= feeOf(o));
        head.balance = head.balance - feeOf(o); head.collected[to] = head.collected[to] + feeOf(o); head.charged[o]++
    :: else
    fi
}

/* BurnOrders.burnPacked. */
inline burnPacked(a, b, to) {
    first = isSigned(a, to);
    second = isSigned(b, to);
#if defined(FUNDED_SINGLY)
    first = first && (feeOf(a) == 0 || head.balance >= AMOUNT + feeOf(a));
    second = second && (feeOf(b) == 0 || head.balance >= AMOUNT + feeOf(b));
#else
    first = first && (feeOf(a) == 0 || head.balance >= AMOUNT + feeOf(a));
    total = first * (AMOUNT + feeOf(a)) + AMOUNT + feeOf(b);
    second = second && (first * feeOf(a) + feeOf(b) == 0 || head.balance >= total);
#endif
    redeem(a, first, true);
    redeem(b, second, true);
    collect(a, first, to);
    collect(b, second, to)
}

#ifdef TWO_WINDOWS
#define SHARES_WINDOW false
#else
#define SHARES_WINDOW true
#endif

active [ORDERS * ORDERS] proctype Submitter() {
    byte a = _pid / ORDERS;
    byte b = _pid % ORDERS;
end:
    do
    :: d_step { burnPacked(a, b, COLLECTOR) }
    :: d_step { burnPacked(a, b, THIEF) }
    /* BurnOrders.burnOrder, which reverts unless all of it can be done. */
    :: d_step {
        isSigned(a, COLLECTOR) && isFree(a) && head.balance >= AMOUNT + feeOf(a) ->
        first = true; redeem(a, first, SHARES_WINDOW); collect(a, first, COLLECTOR)
    }
    od
}

active proctype Brindle() {
end:
    do
    :: d_step { copy(head, final); skip }
    :: d_step { copy(final, head); skip }
    :: d_step { signedFor = signedFor | signing(head.mark, head.end) }
    /* The owner spends or is paid elsewhere. */
    :: d_step { head.balance > 0 -> head.balance-- }
    :: d_step {
        head.end == 0 -> head.end = 1;
#ifdef WINDOW_IN_THE_END
        head.used = 0; head.highest = 0
#endif
    }
    /* The deep reorg, and then the repair. The bridge is paused between the two. */
    :: d_step {
        head.mark == 0 && head.end == 0 ->
        paidAlready = head.used; copy(final, head); paidAlready = paidAlready & ~head.used; head.mark = 1; copy(head, final); skip
    }
    :: d_step {
        /* A fee is taken only with its transfer, and goes only to the collector that was signed. */
        for (i : 0 .. ORDERS - 1) { assert(head.charged[i] == head.burned[i]) }
        assert(head.collected[THIEF] == 0)
    }
    od
}
