package intake

import (
	"context"
	"time"

	"trestle.example/trestle/client/payments"
)

const (
	// manyAtOnce bounds the memory that one API key's large bodies take. Further ones wait unread.
	manyAtOnce = 8
	// cancelsAtOnce bounds one API key's places in the queue for writes, where sealing and accepting wait too.
	cancelsAtOnce = 4
	// An export holds a few dozen batches in memory for as long as its reader takes. No account can have all turns.
	exportsAtOnce, ownExportsAtOnce = 16, 4
	// Requests share the database's readers with the sending of payments, which must never wait behind a crowd of them.
	getsAtOnce, listsAtOnce, statementsAtOnce = 8, 3, 2
)

// turns lets as many requests through at a time as it has room for.
type turns chan struct{}

// take waits for a turn, for at most answerTimeout.
func (t turns) take(ctx context.Context) *refusal {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
	case <-time.After(answerTimeout):
	}
	return refuse(payments.Unavailable, "", "too many requests of this kind are under way; repeat the same request")
}

func (t turns) end() { <-t }

// holder is an account, or one of its API keys, that has as many turns of its own as some others have.
type holder struct {
	like         turns
	account, key string
}

func (s *Server) turnsOf(h holder) turns {
	own, exists := s.ownTurns.Load(h)
	if !exists {
		own, _ = s.ownTurns.LoadOrStore(h, make(turns, cap(h.like)))
	}
	return own.(turns)
}

func (c *Caller) turnsOfKey(like turns) turns {
	return c.server.turnsOf(holder{like, c.Account, c.Name})
}

// inTurn returns an operation that waits for a turn. An account's crowd waits for that account's own turns first, so it is not
// ahead of any other account's request.
func inTurn[Input, Body any](t turns, answer func(context.Context, *Input) (Body, error)) func(context.Context, *Input) (Body, error) {
	return func(ctx context.Context, input *Input) (Body, error) {
		caller := callerOf(ctx)
		return taking(caller.server.turnsOf(holder{like: t, account: caller.Account}), taking(t, answer))(ctx, input)
	}
}

func taking[Input, Body any](t turns, answer func(context.Context, *Input) (Body, error)) func(context.Context, *Input) (Body, error) {
	return func(ctx context.Context, input *Input) (none Body, _ error) {
		if refused := t.take(ctx); refused != nil {
			return none, refused
		}
		defer t.end()
		return answer(ctx, input)
	}
}
