/*
 * One lot of two fast deposits, for Spin. Each ledger has a final state and a head, and a reorg sets the head back to the
 * final state. Until the deposit is final, a reorg may drop it, renumber it, or replace it by one to other recipients. Two
 * fillers pay either lot, true or not, at any time. The coordinator cuts the lot where it likes and gives any lot, or none.
 * Each -D flag below drops one rule, to show that the rule is needed.
 */
#define SIZE 2
#define ALL 3
#define only(p) (1 << (p))
/* Lots 0 and 1 have one sender and reference, and other recipients. */
#define LOTS 2
#define NO_LOT LOTS

typedef Vault { byte lot = NO_LOT; byte first }
Vault finalVault, vault;

/*
 * `filler` and `unpaid` are the record Fills. The masks after them say which entries were minted to their recipient,
 * minted to a filler, or refunded. `stake` has the payments that each filler has made of each lot and has not been minted.
 */
typedef Minter {
    byte cursor; byte voids; bool windingDown;
    byte filler[LOTS]; byte unpaid[LOTS];
    byte minted; byte repaid; byte refunded; byte stake[2 * LOTS]
}
Minter finalMinter, minter;
#define stakeOf(f, lot) minter.stake[2 * (lot) + (f)]

hidden byte i, key, place, taken, paid;

#ifdef ID_WITHOUT_PAYMENTS
#define idOf(lot) 0
#else
#define idOf(lot) (lot)
#endif
#ifdef MINT_AT_HEAD
#define attested vault
#else
#define attested finalVault
#endif

inline copyVault(from, to) { to.lot = from.lot; to.first = from.first }

inline copyMinter(from, to) {
    to.cursor = from.cursor; to.voids = from.voids; to.windingDown = from.windingDown;
    to.minted = from.minted; to.repaid = from.repaid; to.refunded = from.refunded;
    for (i : 0 .. LOTS - 1) {
        to.filler[i] = from.filler[i]; to.unpaid[i] = from.unpaid[i];
        to.stake[2 * i] = from.stake[2 * i]; to.stake[2 * i + 1] = from.stake[2 * i + 1]
    }
}

/* Filling.fill. `leftOut` are recipients that are refused at that moment. A filler's own guard, `first`, may be false. */
inline fill(f, lot, leftOut) {
    paid = ALL & ~leftOut;
    minter.filler[idOf(lot)] = f;
#ifdef BITS_FOR_ALL
    minter.unpaid[idOf(lot)] = ALL;
#else
    minter.unpaid[idOf(lot)] = paid;
#endif
    stakeOf(f, lot) = stakeOf(f, lot) | paid
}
#ifdef SECOND_FILL
#define mayFill(lot) (!minter.windingDown)
#else
#define mayFill(lot) (!minter.windingDown && minter.unpaid[idOf(lot)] == 0)
#endif

/* Mints._settle, for the next entry. `isRefused` is of whoever would be minted it. */
inline deliver(given, isExpired, isRefused) {
    place = minter.cursor;
    minter.cursor++;
    key = idOf(attested.lot);
#ifdef PLACE_BY_NUMBER
    taken = only(place + attested.first);
#else
    taken = only(place);
#endif
    taken = (given == attested.lot && !isExpired -> minter.unpaid[key] & taken : 0);
    if
    :: minter.voids & only(place)
    :: else ->
#ifndef KEEP_BITS
        minter.unpaid[key] = minter.unpaid[key] & ~taken;
#endif
        /* P1: an entry has one end. */
        assert(((minter.minted | minter.repaid | minter.refunded) & only(place)) == 0);
        if
        :: isExpired || isRefused -> minter.refunded = minter.refunded | only(place)
        :: !isExpired && !isRefused && taken != 0 ->
            /* A mint goes to a filler only because that filler paid this payment's recipient. */
            assert((stakeOf(minter.filler[key], attested.lot) & only(place)) != 0);
            stakeOf(minter.filler[key], attested.lot) = stakeOf(minter.filler[key], attested.lot) & ~only(place);
            minter.repaid = minter.repaid | only(place)
        :: !isExpired && !isRefused && taken == 0 ->
            /* No filler is cheated: whoever paid this recipient in time is minted the entry. */
            assert(((stakeOf(0, attested.lot) | stakeOf(1, attested.lot)) & only(place)) == 0);
            minter.minted = minter.minted | only(place)
        fi
    fi
}
#ifdef HIDDEN_LOT
#define isGiven(given) true
#else
#define isGiven(given) (given == attested.lot)
#endif
#define mayDeliver(given) (attested.lot != NO_LOT && minter.cursor < SIZE && isGiven(given))

active proctype Ashgrove() {
end:
    do
    :: d_step { copyVault(vault, finalVault) }
    :: d_step { copyVault(finalVault, vault) }
    :: d_step { vault.lot == NO_LOT -> vault.lot = 0; vault.first = 0 }
    :: d_step { vault.lot == NO_LOT -> vault.lot = 0; vault.first = 1 }
    :: d_step { vault.lot == NO_LOT -> vault.lot = 1; vault.first = 0 }
    od
}

active [2 * LOTS] proctype Filler() {
    bit f = (_pid - 1) % 2;
    byte lot = (_pid - 1) / 2;
end:
    do
    :: d_step { mayFill(lot) -> fill(f, lot, 0) }
    :: d_step { mayFill(lot) -> fill(f, lot, only(0)) }
    od
}

active [LOTS + 1] proctype Coordinator() {
    byte given = _pid - 1 - 2 * LOTS;
end:
    do
    :: d_step { mayDeliver(given) -> deliver(given, minter.windingDown, false) }
    :: d_step { mayDeliver(given) -> deliver(given, minter.windingDown, true) }
    :: d_step { mayDeliver(given) -> deliver(given, true, false) }
    od
}

active proctype Brindle() {
end:
    do
    :: d_step { copyMinter(minter, finalMinter); skip }
    :: d_step { copyMinter(finalMinter, minter); skip }
    :: d_step { minter.windingDown = true }
#ifdef FORGET_FILLS
    :: d_step { minter.unpaid[0] = 0; minter.unpaid[1] = 0 }
#endif
    /* A repair rewinds the lane, and voids what has had its end. */
    :: d_step {
        minter.cursor = 0;
#ifndef NO_VOIDS
        minter.voids = minter.minted | minter.repaid | minter.refunded
#endif
    }
    od
}

/* Spin tries the last process first, and so finds a fault in the state where it arises. */
active proctype Auditor() {
end:
    do
    :: d_step {
        /* P3: nothing is minted or refunded but for a deposit that is there for good. */
        assert(finalVault.lot != NO_LOT || (minter.minted | minter.repaid | minter.refunded) == 0);
        for (i : 0 .. LOTS - 1) {
            key = idOf(i);
            /* The record promises a filler no more than it has at stake, so no fill is repaid twice. */
            assert((minter.unpaid[key] & ~(stakeOf(minter.filler[key], 0) | stakeOf(minter.filler[key], 1))) == 0);
            /* Nor does it lose a fill whose entry is still to come. */
            paid = stakeOf(minter.filler[key], i) & minter.unpaid[key] | minter.minted | minter.repaid | minter.refunded;
            assert(((stakeOf(0, i) | stakeOf(1, i)) & ~paid) == 0)
        }
        skip
    }
    od
}
