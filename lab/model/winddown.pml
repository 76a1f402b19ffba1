/*
 * The wind-down, for Spin. A thief has minted tokens with no backing, and may have burned them. Holders burn, a
 * depositor deposits, the dollar refuses payouts and anybody pays debts, in any order and while the admin takes the
 * steps of the wind-down in any order that the contracts allow. A reorg can undo `windDown` until it is final. Honest
 * signers attest the claims, and their signatures are never withdrawn. Each -D flag below drops one rule, to show that
 * the rule is needed.
 */
#define VAULT 0
#define MINTER 1
/* Every claim has this face value, which any number of claims divides. */
#define FACE 60
#define CLAIMS 4

mtype = { Unsent, Deposited, Held, Burned, Parked, Gone };
mtype claim[CLAIMS] = { Held, Held, Held, Unsent };
#define isLive(c) (claim[c] != Unsent && claim[c] != Gone)
#define count(state) ((claim[0] == state) + (claim[1] == state) + (claim[2] == state) + (claim[3] == state))
#define live (CLAIMS - count(Unsent) - count(Gone))

/* One of the three holders is the thief. */
short held = 2 * FACE;
bool paused[2] = true;
bool windingDown[2];
bool isFinal[2];
byte carriedOut;
byte cures;
bool lostAgain;

/* The ratio. While `claims` is zero, all is paid in full. */
short assets;
short claims;
#define share (claims == 0 -> FACE : FACE * assets / claims)

typedef Attestation { short total; byte cures; byte carriedOut; byte owed }
Attestation attested;

#ifdef ATTEST_AT_HEAD
#define mayAttest (windingDown[VAULT] && windingDown[MINTER])
#else
#define mayAttest (isFinal[VAULT] && isFinal[MINTER])
#endif
#ifdef NO_DEBTS
#define allClaims ((live - count(Parked)) * FACE)
#else
#define allClaims (live * FACE)
#endif
#ifdef STALE_CLAIMS
#define isCurrent true
#else
#define isCurrent (attested.cures == cures && attested.carriedOut == carriedOut && attested.owed == count(Parked))
#endif
#ifdef NO_RATIO
#define isSound true
#else
#define isSound (claims != 0 || !windingDown[VAULT])
#endif
#ifdef LATE_DEPOSITS
#define takesDeposits true
#else
#define takesDeposits !windingDown[VAULT]
#endif
#ifdef WHOLE_DEBTS
#define debtShare FACE
#else
#define debtShare share
#endif

/* What each claim is due under the last sharing of a loss. */
short due;
/* Whether dollars have vanished since. */
bool isShort;

inline pay(c, amount) {
    /* Once a wind-down is final, every claim gets the same, whenever it comes. */
    assert(!isFinal[VAULT] || amount == due);
    held = held - amount; claim[c] = Gone
}

active [CLAIMS] proctype Claim() {
    byte c = _pid;
end:
    do
    :: d_step { claim[c] == Unsent && !paused[VAULT] && takesDeposits -> claim[c] = Deposited; held = held + FACE }
    :: d_step { claim[c] == Deposited && !paused[MINTER] && !windingDown[MINTER] -> claim[c] = Held }
    /* A refund travels as a burn does. */
    :: d_step { claim[c] == Deposited && !paused[MINTER] -> claim[c] = Burned }
    :: d_step { claim[c] == Held && !paused[MINTER] -> claim[c] = Burned }
    :: d_step { claim[c] == Burned && !paused[VAULT] && held >= share * (1 + count(Parked)) -> carriedOut++; pay(c, share) }
    :: d_step { claim[c] == Burned && !paused[VAULT] && held >= share * (1 + count(Parked)) -> carriedOut++; claim[c] = Parked }
    :: d_step { claim[c] == Parked && !paused[VAULT] && held >= debtShare -> pay(c, debtShare) }
    od
}

active [2] proctype End() {
    byte l = _pid - CLAIMS;
end:
    do
    :: d_step { paused[l] = true }
    :: d_step { l == MINTER || isSound -> paused[l] = false }
    :: d_step { paused[l] -> windingDown[l] = true }
    :: d_step { windingDown[l] -> isFinal[l] = true }
    /* This would undo `shareLoss` too, which is the same as a run in which that has yet to come. */
    :: d_step { !isFinal[l] && claims == 0 -> windingDown[l] = false }
    od
}

active proctype Sharing() {
end:
    do
    :: d_step {
        mayAttest && allClaims > 0 ->
        attested.total = allClaims; attested.cures = cures; attested.carriedOut = carriedOut; attested.owed = count(Parked)
    }
    :: d_step {
        paused[VAULT] && windingDown[VAULT] && attested.total > 0 && isCurrent && cures < 2 ->
        /* A wrong total is refused. */
        assert(attested.total == live * FACE);
        claims = attested.total; assets = (held < claims -> held : claims); cures++;
        due = share; isShort = false
    }
    :: d_step { !lostAgain && held >= FACE / 2 -> lostAgain = true; isShort = true; held = held - FACE / 2 }
    /* The last to leave is paid too, and no more is left over than rounding explains. */
    :: d_step { claims != 0 && !isShort -> assert(held >= live * due); assert(due == FACE || held - live * due < CLAIMS) }
    od
}
