/*
 * Admin commands through an Executor, for Spin. The admin signs commands one after another, each through a node that
 * may show any state that the ledger has ever had. Every signed command stays in some mempool for ever, and a reorg
 * undoes any number of them. Each -D flag below drops one rule, to show that the rule is needed.
 */
#define COMMANDS 4
#define BASE (COMMANDS + 1)

/* A history is the IDs that ran, as the digits of a number. That stands for the running hash. */
short history;
byte length;
byte ran[COMMANDS];
#define hasRun(id) (ran[0] == id || ran[1] == id || ran[2] == id || ran[3] == id)

/* What the admin's node shows. It may be behind, or on an orphaned branch. */
short seen;

/* IDs count from 1, in the order of signing. */
byte made;
short previous[BASE];
bool urgent[BASE];

#if defined(COUNTER)
#define guard length
#elif defined(QUIET_URGENT)
#define guard quiet
#else
#define guard history
#endif
/* The history without its urgent commands. */
short quiet;

#ifdef NO_IDS
#define isNew(id) true
#else
#define isNew(id) !hasRun(id)
#endif
#ifdef NO_HISTORY
#define follows(id) true
#else
#define follows(id) (previous[id] == guard)
#endif

byte i;

inline execute(id) {
    assert(!hasRun(id));
    /* Only a pause or a cancellation may run after a later command. */
    for (i : 0 .. COMMANDS - 1) { assert(urgent[id] || ran[i] < id) }
    i = 0;
    ran[length] = id; length++;
    history = history * BASE + id;
    quiet = (urgent[id] -> quiet : quiet * BASE + id)
}

/* A command's calls may fail on one branch and work on another, so none has to run. */
#define mayRun(id) (id <= made && length < COMMANDS && isNew(id) && (urgent[id] || follows(id)))

active proctype Ledger() {
end:
    do
    :: d_step { seen = guard }
    :: d_step { made < COMMANDS -> made++; previous[made] = seen }
    :: d_step { made < COMMANDS -> made++; urgent[made] = true }
    :: d_step { mayRun(1) -> execute(1) }
    :: d_step { mayRun(2) -> execute(2) }
    :: d_step { mayRun(3) -> execute(3) }
    :: d_step { mayRun(4) -> execute(4) }
    :: d_step {
        length > 0 -> length--;
        quiet = (urgent[ran[length]] -> quiet : quiet / BASE);
        history = history / BASE; ran[length] = 0
    }
    od
}
