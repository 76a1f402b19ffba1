/*
 * The Vault's daily cap, for Spin. Three stolen keys sign any payout that they like, the token blocks and unblocks the
 * creditor at will, and anybody pays the debt at any time. The model checks that no more than the cap leaves the Vault
 * within any day. Each -D flag below drops one rule, to show that the rule is needed.
 *
 * A day has HOURS hours here, and an hour has TICKS ticks, so that a day can begin within an hour. The burst cap and
 * the lanes' shares and claims are left out, since they only refuse what this model allows.
 */
#ifndef HOURS
#define HOURS 3
#endif
#define TICKS 2
#define DAY (HOURS * TICKS)
#define CAP 3
#define LARGEST 2
#define MOST_OWED (2 * CAP + 1)

#ifdef SHORT_WINDOW
#define WINDOW HOURS
#else
#define WINDOW (HOURS + 1)
#endif

/* The contract: Caps.State, with the hours numbered back from that of the last update, and the debt. */
byte spentIn[WINDOW];
byte dailySpent;
byte hoursSinceUpdate;
byte owed;
byte voided;

/* The world: the tick within the hour, and what left the Vault in this tick and in each of the DAY before it. */
byte tick;
byte left[DAY + 1];

hidden byte i, spent, room, amount, charged, leftInADay;

/* Caps.spent and Caps.room. */
inline look() {
    spent = dailySpent;
    for (i : 0 .. WINDOW - 1) {
        spent = spent - (i + hoursSinceUpdate >= WINDOW -> spentIn[i] : 0)
    }
    room = CAP - spent
}

/* Caps.spend, after look. */
inline spend(value) {
    for (i : 1 .. WINDOW) {
        spentIn[WINDOW - i] = (WINDOW - i >= hoursSinceUpdate -> spentIn[WINDOW - i - hoursSinceUpdate] : 0)
    }
    spentIn[0] = spentIn[0] + value;
    dailySpent = spent + value;
    hoursSinceUpdate = 0
}

inline transfer(value) {
    left[0] = left[0] + value;
    leftInADay = 0;
    for (i : 0 .. DAY) { leftInADay = leftInADay + left[i] }
    assert(leftInADay <= CAP)
}

/* Inbox._charge and Vault._payOrPark. */
inline deliver(value, isRefused) {
    look();
    if
    :: value <= room && !isRefused -> spend(value); transfer(value)
    :: value <= room && isRefused && owed + value <= MOST_OWED -> spend(value); owed = owed + value
    :: else
    fi
}

/* Vault.payDebt, with a token that takes at most `most` at a time. */
inline payDebt(most) {
    look();
    amount = (owed < most -> owed : most);
    charged = (room < amount -> room : amount);
#if defined(FREE_DEBTS)
    charged = 0;
#elif defined(WHOLE_DEBTS)
    amount = (room == 0 -> 0 : amount);
#elif defined(FREE_PARTS)
    amount = charged;
    charged = (amount == owed -> amount : 0);
#else
    amount = charged;
#endif
    spend(charged);
    owed = owed - amount;
    transfer(amount)
}

active proctype Vault() {
end:
    do
    :: d_step {
        for (i : 0 .. DAY - 1) { left[DAY - i] = left[DAY - i - 1] }
        left[0] = 0;
        tick = (tick + 1) % TICKS;
        hoursSinceUpdate = (tick == 0 && hoursSinceUpdate < WINDOW -> hoursSinceUpdate + 1 : hoursSinceUpdate)
    }
    :: d_step { deliver(1, false) }
    :: d_step { deliver(1, true) }
    :: d_step { deliver(LARGEST, false) }
    :: d_step { deliver(LARGEST, true) }
    :: d_step { payDebt(1) }
    :: d_step { payDebt(2) }
    :: d_step { payDebt(MOST_OWED) }
    /* A repair voids some of the debt, or restores what one had voided. */
    :: d_step { owed > 0 && voided < LARGEST -> owed--; voided++ }
    :: d_step { voided > 0 && owed < MOST_OWED -> owed++; voided-- }
    od
}
