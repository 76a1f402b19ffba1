package sending

import (
	"fmt"

	"trestle.example/trestle/internal/engine/reading"
)

// OrderError comes with the refusal of a batch over one of its orders. The others may be sent without it.
type OrderError struct {
	Index int
	Err   error
}

func (e *OrderError) Error() string { return fmt.Sprintf("order %d: %s", e.Index+1, e.Err) }

// Unwrap returns the reason.
func (e *OrderError) Unwrap() error { return e.Err }

// blame names the order that a refusal is about, if there are several.
func blame(orders []Order, index int, err error) error {
	if len(orders) == 1 {
		return err
	}
	return reading.Refusal{Reason: &OrderError{index, reading.ReasonOf(err)}}
}

// refusedAgain rewords the refusal of a retry, for which "nothing was sent" would be untrue.
func refusedAgain(err error) error {
	return fmt.Errorf("%w, but cannot be sent again now: %w", reading.ErrUnconfirmed, reading.ReasonOf(err))
}

func refusedAfterApproval(err error) error {
	return fmt.Errorf("an approval was sent, but the payment cannot be: %w", reading.ReasonOf(err))
}
