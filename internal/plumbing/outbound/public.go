package outbound

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
)

// ErrPrivate refuses an address that is not public.
var ErrPrivate = errors.New("the address is private, or on this machine's own network")

// special has the ranges of IANA's special-purpose registries that netip does not know as private or local. Those that embed
// an IPv4 address are among them, since a relay would pass a connection on to it.
var special = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("192.88.99.0/24"), netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24"), netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("168.63.129.16/32"), // Azure's host agent
	netip.MustParsePrefix("2001::/23"), netip.MustParsePrefix("2001:db8::/32"), netip.MustParsePrefix("2002::/16"), netip.MustParsePrefix("3fff::/20"),
}

var globalIPv6, nat64 = netip.MustParsePrefix("2000::/3"), netip.MustParsePrefix("64:ff9b::/96")

// IsPublic reports whether an address is on the internet, and in none of some further networks.
func IsPublic(address netip.Addr, own ...netip.Prefix) bool {
	if address = address.Unmap().WithZone(""); nat64.Contains(address) { // That is how a host without IPv4 reaches any.
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	contains := func(network netip.Prefix) bool { return network.Contains(address) }
	return address.IsGlobalUnicast() && !address.IsPrivate() && (address.Is4() || contains(globalIPv6)) &&
		!slices.ContainsFunc(special, contains) && !slices.ContainsFunc(own, contains)
}

// OnlyPublic makes a transport connect to public addresses alone, outside the networks of this machine's interfaces.
//
// SECURITY: it checks each address after its name is resolved, so no answer of the DNS gets around it. It uses no proxy, which
// would resolve the name itself.
func OnlyPublic(t *http.Transport) {
	t.Proxy, t.DialContext = nil, (&net.Dialer{Timeout: dialTimeout, Control: checkPublic}).DialContext
}

func checkPublic(_, address string, _ syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	interfaces, err := net.InterfaceAddrs()
	if err != nil {
		return err
	}
	own := make([]netip.Prefix, len(interfaces))
	for i, one := range interfaces {
		own[i], _ = netip.ParsePrefix(one.String()) // One that is no network contains nothing.
	}
	if !IsPublic(to.Addr(), own...) {
		return ErrPrivate
	}
	return nil
}
