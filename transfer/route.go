package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"trestle.example/trestle/protocol"
)

// Each route's contracts keep their own references, and no ledger can compare routes. So a reference says which route it is for, and
// every other route refuses it. testdata/routes.json has examples.

// ErrOtherRoute comes with the refusal of a reference that belongs to another route, or that needs its route to be named.
var ErrOtherRoute = errors.New("a reference pays on one route only")

// TextOn returns a text that belongs to a route, whichever route is the first.
func TextOn(route, text string) string { return route + ":" + text }

// CutRoute reverses TextOn. It returns the text itself if that does not begin with the route's name.
func CutRoute(route, text string) (_ string, found bool) {
	return strings.CutPrefix(text, TextOn(route, ""))
}

// IsTied reports whether a text begins with the name of any route.
func IsTied(network protocol.Network, text string) bool {
	name, _, hasName := strings.Cut(text, ":")
	return hasName && slices.Contains(network.Names(), name)
}

// RouteOf returns the route to which a text or a numbered reference belongs. A text names it as in "cedar:invoice-7", and a series as in
// "cedar.payroll" or "cedar". One that names none is the first route's, except that every route has the default series and the window.
func RouteOf(network protocol.Network, text string, numbered Numbered) (_ protocol.Route, isAnyRoutes bool) {
	name, _, hasName := strings.Cut(text, ":")
	if ref, err := numbered.Ref(); err == nil {
		if named := NumberedOf(ref).Series; named == DefaultSeries || named == WindowSeries {
			return network[0], true
		}
		series, _, _ := protocol.SplitRef(ref)
		name, _, _ = strings.Cut(string(bytes.TrimRight(series[:], "\x00")), ".")
		hasName = true
	}
	return network[max(0, slices.IndexFunc(network, func(r protocol.Route) bool { return hasName && r.Name == name }))], false
}

// CheckRoute refuses a reference that may not pay on a route. An empty name means that the caller has named none, and so uses the first.
//
// SECURITY: the caller may be retrying a payment that another route has made, so the message proposes no other reference.
func CheckRoute(network protocol.Network, route, text string, numbered Numbered) error {
	owner, isAnyRoutes := RouteOf(network, text, numbered)
	subject := fmt.Sprintf("the reference %q", text)
	if numbered != (Numbered{}) {
		subject = numbered.String()
	}
	switch {
	case isAnyRoutes && route == "" && len(network) > 1:
		return fmt.Errorf("%w: every route has its own %s, so name the route, and the same one in a retry; the routes are %s",
			ErrOtherRoute, subject, strings.Join(network.Names(), ", "))
	case isAnyRoutes, owner.Name == route, owner.IsFirst && route == "":
		return nil
	case owner.IsFirst:
		subject += fmt.Sprintf(" does not begin with %q, so it", map[bool]string{true: TextOn(route, ""), false: route + "."}[numbered == Numbered{}])
	}
	return fmt.Errorf("%w: %s belongs to the route %s, which may have paid it; look it up there, as with `trestle references --route %[3]s`",
		ErrOtherRoute, subject, owner.Name)
}
