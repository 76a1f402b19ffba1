/*
 * Pauses, cures and resumes, for Spin. A thief damages either ledger at any time, even in the block of a cure. The
 * monitor sees each ledger through a node that may lag by any amount, and its pauses and the admin's resumes take any
 * time to arrive. Blocks are final here. Each -D flag below drops one rule, to show that the rule is needed.
 */
#define other(l) (1 - (l))
#define MAX_THEFTS 2

/* `resumes` stands for the block of the last resume. */
typedef End { bool bad; byte cures; bool paused; byte pauseId; byte resumes; byte otherCures }
End ledger[2];
/* What the monitor's nodes show. */
End view[2];
byte thefts;

/* The calls that are on their way to each end. */
typedef Call { bool sent; byte names; byte otherCures; byte thefts }
Call pause[2];
Call resume[2];

/* Whether the admin has named cures that the other ledger never had, or resumed an end without curing the bridge. */
bool careless;

#if defined(IGNORE_CURES)
#define isCurrent(v, l) true
#elif defined(FORGIVE)
#define isCurrent(v, l) (v[other(l)].cures > v[l].otherCures || v[l].resumes == 0)
#else
#define isCurrent(v, l) (v[other(l)].cures >= v[l].otherCures)
#endif

/* A view of the other ledger that is known to be later than the resume. The monitor tells that by the blocks' times. */
bool isLater[2];
#ifdef TRUST_CURES
#define isFalse(v, l, later) false
#else
#define isFalse(v, l, later) (later && v[other(l)].cures < v[l].otherCures)
#endif

#define mustPause(v, l, later) (!v[l].paused && (v[l].bad || (v[other(l)].bad && isCurrent(v, l)) || isFalse(v, l, later)))

#ifdef PLAIN_PAUSE
#define isFresh(l) true
#else
#define isFresh(l) (ledger[l].resumes == pause[l].names)
#endif
#ifdef NO_PAUSE_ID
#define isLatest(l) true
#else
#define isLatest(l) (ledger[l].pauseId == resume[l].names)
#endif

/* The thefts that had happened when each end's last resume was planned, and when the last pause was sent. */
byte answered[2];
byte pausedFor[2];

inline clear(call) { call.sent = false; call.names = 0; call.otherCures = 0; call.thefts = 0 }

inline plan(l, named) {
    resume[l].sent = true; resume[l].names = ledger[l].pauseId; resume[l].otherCures = named; resume[l].thefts = thefts
}

active [2] proctype Side() {
    byte l = _pid;
end:
    do
    :: d_step { thefts < MAX_THEFTS -> thefts++; ledger[l].bad = true }
    :: d_step { ledger[l].bad && ledger[l].paused -> ledger[l].bad = false; ledger[l].cures++ }

    :: d_step {
        view[l].bad = ledger[l].bad; view[l].cures = ledger[l].cures; view[l].paused = ledger[l].paused;
        view[l].otherCures = ledger[l].otherCures;
        isLater[l] = isLater[l] && view[l].resumes == ledger[l].resumes; view[l].resumes = ledger[l].resumes;
        isLater[other(l)] = view[other(l)].resumes == ledger[other(l)].resumes
    }
    :: d_step {
        !pause[l].sent && mustPause(view, l, isLater[l]) ->
        pause[l].sent = true; pause[l].names = view[l].resumes; pause[l].thefts = thefts
    }
    :: d_step {
        pause[l].sent && isFresh(l) ->
        /* A lagging monitor undoes no resume: a running end is paused only for something that the resume did not answer. */
        assert(ledger[l].paused || careless || thefts > answered[l]);
        /* A racing monitor's second pause of one incident changes only the ID, and is left out. */
        if
        :: !ledger[l].paused || pause[l].thefts > pausedFor[l] -> ledger[l].pauseId++; pausedFor[l] = pause[l].thefts
        :: else
        fi;
        ledger[l].paused = true; clear(pause[l])
    }
    :: d_step { pause[l].sent && !isFresh(l) -> clear(pause[l]) }

    :: d_step { !resume[l].sent && ledger[l].paused && !ledger[0].bad && !ledger[1].bad -> plan(l, ledger[other(l)].cures) }
    :: d_step { !resume[l].sent && ledger[l].paused && !careless -> careless = true; plan(l, ledger[other(l)].cures) }
    :: d_step { !resume[l].sent && ledger[l].paused && !careless -> careless = true; plan(l, MAX_THEFTS + 1) }
    /* The contract cannot see a forgery, so it may resume with one. */
    :: d_step {
        resume[l].sent && ledger[l].paused && isLatest(l) ->
        /* A resume for one incident does not end the pause of a later one. */
        assert(resume[l].thefts >= pausedFor[l]);
        ledger[l].paused = false; ledger[l].resumes++; ledger[l].otherCures = resume[l].otherCures;
        answered[l] = resume[l].thefts; clear(resume[l])
    }
    :: d_step { resume[l].sent && !isLatest(l) -> clear(resume[l]) }

    /* Nothing is forgiven: while either ledger is bad, a monitor whose nodes have caught up pauses each end. */
    :: d_step { (ledger[0].bad || ledger[1].bad) && !ledger[l].paused -> assert(0 < mustPause(ledger, l, true)) }
    od
}
