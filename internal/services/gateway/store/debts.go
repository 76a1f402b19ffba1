package store

import (
	"context"
	"encoding/json"

	"trestle.example/trestle/internal/engine/following"
)

// debtsMigration adds the Debts of each batch that has any, as JSON.
var debtsMigration = migration{statements: "CREATE TABLE gateway_debts (number BIGINT PRIMARY KEY, body BYTEA NOT NULL)"}

// Debts has what it takes to follow the members of a batch that have become debts, by Seq.
type Debts map[int64]*following.Parked

// BatchWithDebts is Batch, with what SaveDebts stored.
func (s *Store) BatchWithDebts(ctx context.Context, number int64) (Batch, Debts, error) {
	debts := Debts{}
	b, err := reading(ctx, s, func(t *session) (Batch, error) {
		t.queue(func(row scanner) error {
			var body []byte
			if err := row.Scan(&body); err != nil {
				return err
			}
			return json.Unmarshal(body, &debts)
		}, "SELECT body FROM gateway_debts WHERE number = $1", number)
		return t.batch(number)
	})
	return b.withoutLeavers(), debts, err
}

// SaveDebts replaces a batch's debts. They are pruned with it.
func (term *Term) SaveDebts(ctx context.Context, number int64, debts Debts) error {
	return term.write(ctx, func(t *session) error {
		body, err := json.Marshal(debts)
		t.insert("gateway_debts", []row{{[]int64{number}, body}}, "ON CONFLICT (number) DO UPDATE SET body = excluded.body")
		return err
	})
}
