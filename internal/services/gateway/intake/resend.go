package intake

import (
	"cmp"
	"context"
	"slices"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/store"
)

// gasOf is what one transaction of an order counts against the daily limits.
func (r *Route) gasOf(order *client.Authorization, isSignedByKey bool) uint64 {
	var head ethrpc.Header
	if r.LastHead != nil {
		head = r.LastHead(order.Direction.Source())
	}
	return tariff.At(head).Of(sending.SponsoredWork(r.Deployment, *order, isSignedByKey))
}

// countAsPublic has every order count the same. The store counts gas, and so the limit also bounds the bridge's fees.
func (s *Server) countAsPublic(route *Route, submission *store.Submission) {
	submission.Gas, submission.IsPublic = route.gasOf(submission.Request.Order, false), true
	if s.Public != nil {
		submission.Daily.Gas = submission.Gas * uint64(s.Public.DailyOrders)
	}
}

// CountAgain counts one more transaction of each of some accepted orders against today's limits. By Seq, it returns an error for each
// that would pass one.
func (s *Server) CountAgain(ctx context.Context, route *Route, orders []store.Payment) (map[int64]error, error) {
	all, err := s.directory(ctx, obeyWithin)
	if err != nil {
		return nil, err
	}
	submissions := make([]store.Submission, len(orders))
	for i, p := range orders {
		one := &submissions[i]
		if one.Payment = p; p.Caller == publicCaller.Name {
			s.countAsPublic(route, one)
			continue
		}
		keys := all.keysNamed(p.Account, p.Caller)
		if len(keys) == 0 {
			keys = all.keysNamed("", p.Caller)
			one.IsOnBehalf = len(keys) > 0
		}
		for _, key := range keys { // Keys of one name share their sums, and the order may be of one that has been replaced.
			if limit := orZero(key.Limits.DailySponsoredGas); limit != 0 {
				one.Daily.Gas = min(limit, cmp.Or(one.Daily.Gas, limit))
			}
		}
		if account := all.account(store.NameOf(p.Account)); account != nil {
			one.AccountDaily.Gas = orZero(account.Limits.DailySponsoredGas)
		}
		one.Gas = route.gasOf(p.Request.Order, !p.Request.ContractAccount)
	}
	return route.Store.SpendAgain(ctx, submissions)
}

// keysNamed returns an account's API keys of one name. Revoked ones count only if it has no other.
func (d directory) keysNamed(account, name string) (keys []store.Key) {
	for _, part := range []*store.Account{d.Accounts[store.NameOf(account)], d.file.accounts[store.NameOf(account)]} {
		if part != nil {
			keys = append(keys, part.Keys...)
		}
	}
	keys = slices.DeleteFunc(keys, func(key store.Key) bool { return key.Name != name })
	if live := slices.DeleteFunc(slices.Clone(keys), func(key store.Key) bool { return !key.Revoked.IsZero() }); len(live) > 0 {
		return live
	}
	return keys
}
