package outbound

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestWhichAddressesArePublic(t *testing.T) {
	own := []netip.Prefix{netip.MustParsePrefix("93.184.1.7/24"), netip.MustParsePrefix("2606:1:2:3::9/64"), {}}
	for want, addresses := range map[bool]string{
		true: "93.184.2.7 172.32.0.1 100.128.0.1 2606:1:2:4::9 ::ffff:93.184.2.7 64:ff9b::93.184.2.7",
		false: "127.0.0.1 127.9.9.9 0.0.0.0 0.1.2.3 10.0.0.1 172.31.0.1 192.168.1.1 169.254.1.1 100.64.0.1 192.0.0.8 198.18.0.1 224.0.0.1 255.255.255.255 " +
			":: ::1 fe80::1 fe80::1%eth0 fd00::1 fec0::1 ff02::1 ::ffff:10.0.0.1 ::10.0.0.1 64:ff9b::10.0.0.1 64:ff9b:1::1 2002:a00:1:: 2001::1 " +
			"93.184.1.200 ::ffff:93.184.1.200 2606:1:2:3::1 2606:1:2:3::1%eth0",
	} {
		for text := range strings.FieldsSeq(addresses) {
			if IsPublic(netip.MustParseAddr(text), own...) != want {
				t.Errorf("%s: want %v", text, want)
			}
		}
	}
}

func TestOnlyPublicConnectsToNoLoopbackListener(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was reached") }))
	defer server.Close()
	for _, host := range []string{"127.0.0.1", "localhost", "[::ffff:127.0.0.1]"} {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, strings.Replace(server.URL, "127.0.0.1", host, 1), http.NoBody))
		if response, err := NewClient(OnlyPublic).Do(request); err == nil {
			response.Body.Close()
		} else if !errors.Is(err, ErrPrivate) {
			t.Errorf("%s gives %v", host, err)
		}
	}
}
