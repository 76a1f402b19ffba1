package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/webhook"
)

func TestARequestThatIsAsideIsDueOnceNoEarlierOneHasItsSubjects(t *testing.T) {
	onBoth(t, func(f *fixture) {
		feed := ok(f.LeaseFeed(f.Context(), "books", "replica", time.Hour))
		save := func(position int64, requests ...string) {
			f.is(feed.SaveExcept(f.Context(), position, mapped(requests, func(subjects string) webhook.Kept {
				return webhook.Kept{Subjects: strings.Split(subjects, ""), Request: []byte(subjects)}
			})), nil)
		}
		take := func(want ...string) {
			due := ok(feed.Due(f.Context(), 10))
			f.equal(slices.Sorted(slices.Values(mapped(due, func(k webhook.Kept) string { return string(k.Request) }))), want)
			f.is(feed.Tried(f.Context(), mapped(due, func(k webhook.Kept) int64 { return k.Place }), nil), nil)
		}
		save(1, "ab", "c")
		save(1, "ab", "c")
		save(2, "bd", "d", "a")
		f.equal(ok(feed.Behind(f.Context(), []string{"a", "e"})).Uint64(), uint64(0b01))
		take("ab", "c")
		take("a", "bd")
		take("d")
		f.equal(ok(feed.Behind(f.Context(), []string{"a", "e"})).Uint64(), uint64(0b01))
		f.equal(ok(f.WebhookLags(f.Context()))["books"], time.Duration(0))

		save(3, "e")
		f.equal(ok(feed.Behind(f.Context(), []string{"a", "e"})).Uint64(), uint64(0b10))
		f.is(feed.Tried(f.Context(), nil, []int64{1}), nil)
		waits := ok(reading(f.Context(), f.Store, func(t *session) ([]int64, error) { return column[int64](t, "SELECT due - since FROM gateway_aside") }))
		f.equal(waits[0] >= leastAsideWait.Microseconds(), true)

		save(4, "ef")
		f.is(feed.Hasten(f.Context()), nil)
		take("e")
	})
}

func TestARequestThatShrinksHoldsUpOnlyTheSubjectsThatAreLeft(t *testing.T) {
	onBoth(t, func(f *fixture) {
		feed := ok(f.LeaseFeed(f.Context(), "books", "replica", time.Hour))
		kept := func(subjects string) webhook.Kept {
			return webhook.Kept{Place: 1, Subjects: strings.Split(subjects, ""), Request: []byte(subjects)}
		}
		f.is(feed.SaveExcept(f.Context(), 1, mapped([]string{"abc", "a", "b"}, kept)), nil)
		f.is(feed.Shrink(f.Context(), kept("aa")), nil)
		due := ok(feed.Due(f.Context(), 10))
		f.equal(slices.Sorted(slices.Values(mapped(due, func(k webhook.Kept) string { return string(k.Request) }))), []string{"aa", "b"})
		f.equal(ok(feed.Behind(f.Context(), []string{"a", "b", "c"})).Uint64(), uint64(0b011))
	})
}
