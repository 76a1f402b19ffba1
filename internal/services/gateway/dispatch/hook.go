package dispatch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/webhook"
)

const (
	hookTimeout     = 5 * time.Second
	hookConnections = 16
)

// NewHook returns a Screener that posts signed requests to a URL.
func NewHook(url, secretFile string) (Screener, error) {
	receiver, err := webhook.NewReceiver(url, secretFile)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
		parts := splitBySize(candidates)
		answers := make([][]payments.Decision, len(parts))
		requests, ctx := errgroup.WithContext(ctx)
		requests.SetLimit(hookConnections)
		for i, part := range parts {
			requests.Go(func() (err error) { answers[i], err = askHook(ctx, receiver, part); return err })
		}
		err := requests.Wait()
		return slices.Concat(answers...), err
	}, nil
}

// splitBySize keeps each request small enough for a web framework's default limit.
func splitBySize(candidates []payments.Candidate) (parts [][]payments.Candidate) {
	room := 0
	for _, c := range candidates {
		text, _ := json.Marshal(c) // A candidate always encodes.
		if len(text) >= room {
			parts, room = append(parts, nil), webhook.DefaultMaxBodyBytes-len(`{"payments":[]}`)
		}
		parts[len(parts)-1], room = append(parts[len(parts)-1], c), room-len(text)-1
	}
	return parts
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
	var decisions payments.Decisions
	if err := json.NewDecoder(io.LimitReader(answer, webhook.MostBodyBytes)).Decode(&decisions); err != nil {
		return nil, fmt.Errorf("read the hook's answer: %w", err)
	} else if len(decisions.Decisions) == 0 {
		return nil, errors.New(`the hook's answer has no "decisions"`)
	}
	return decisions.Decisions, nil
}
