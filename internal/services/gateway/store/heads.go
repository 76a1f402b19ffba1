package store

import "context"

// Head is what can be read of a Batch without decoding its members.
type Head struct {
	Number    int64
	Queue     Queue
	IsCarried bool
}

// OpenHeads is OpenBatches without the members. The queue is the first byte of batchFormat, and IsCarried that of batchProgressFormat.
func (s *Store) OpenHeads(ctx context.Context, after int64, limit int) ([]Head, error) {
	return reading(ctx, s, func(t *session) (heads []Head, _ error) {
		err := t.each(func(row scanner) error {
			var head Head
			var queue, isCarried []byte
			if err := row.Scan(&head.Number, &queue, &isCarried); err != nil {
				return err
			}
			err := decode(func(c *coder, h *Head) { flaggedQueue(c, &h.Queue, new(bool)); c.flag(&h.IsCarried) }, append(queue, isCarried...), &head)
			heads = append(heads, head)
			return err
		}, `SELECT number, (SELECT substr(b.body, 1, 1) FROM gateway_batches b WHERE b.number = p.number), substr(p.body, 1, 1)
			FROM gateway_progress p WHERE ended = 0 AND number > $1 ORDER BY number LIMIT $2`, after, limit)
		return heads, err
	})
}
