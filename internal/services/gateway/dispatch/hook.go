package dispatch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/webhook"
)

const hookTimeout = 5 * time.Second

// NewHook returns a Screener that posts signed requests to a URL.
func NewHook(url, secretFile string) (Screener, error) {
	receiver, err := webhook.NewReceiver(url, secretFile)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
		return askHook(ctx, receiver, candidates)
	}, nil
}

func askHook(ctx context.Context, receiver *webhook.Receiver, candidates []payments.Candidate) ([]payments.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	body, _ := json.Marshal(payments.Screening{Payments: candidates})
	answer, err := receiver.Ask(ctx, body, time.Now())
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	var fields struct{ Decisions json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(answer, webhook.MostBodyBytes)).Decode(&fields); err != nil {
		return nil, fmt.Errorf("read the hook's answer: %w", err)
	}
	var items []json.RawMessage
	if json.Unmarshal(fields.Decisions, &items) != nil {
		return nil, errors.New(`the hook's answer has no list of "decisions"`)
	}
	decisions := make([]payments.Decision, len(items))
	for i, item := range items {
		if json.Unmarshal(item, &decisions[i]) != nil {
			decisions[i].Action = ""
		}
	}
	return decisions, nil
}
